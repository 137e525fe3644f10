# Sound files were refused with a false cause

**Found by** a model as tester. A zipped Zarr with a rewritten attribute, precomputed chunks in nested folders, a Zarr with a transpose
before its shards and a JPEG 2000 with a palette were all refused as something else. A CMYK JPEG 2000 was stored as its negative.

**Cause.** The readers did not know these forms.

**Fix.** The first three are read. Other zip files with a repeated name, and both kinds of JPEG 2000, are refused by their real cause.

**Test.** `HeededFields.OnlyAZarrMayRepeatAMemberOfItsZipFile` and `HeededFields.PrecomputedChunksMayBeInNestedFolders` and
`HeededFields.AZarrMayBeTransposedBeforeItsShards` and `HeededFields.AJpeg2000OfInksOrWithAPaletteIsRefusedByName`. Seen to fail without the
fix.

**Cost.** Opening unsharded precomputed chunks lists them once more.

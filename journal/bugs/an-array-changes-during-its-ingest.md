# An array changed during its ingest

**Found by** a model as tester, as a lead. A lazy array that was rewritten after its first planes had been read was stored half old and
half new.

**Cause.** Files are stamped before and after, but an array has no stamp.

**Fix.** A memory map, or an array with a `store` or a `file`, as Zarr's and h5py's have, is read a second time before the commit. Each
piece must have the checksum that it had.

**Test.** `test_an_array_that_changes_during_its_ingest_is_refused`. Seen to fail without the fix.

**Cost.** Those arrays are read twice.

**Not mended.** Other arrays, such as Dask's, are read once. A second read would repeat a computation that may take hours, and need not
give the same bits. The test's case `computed` shows that.

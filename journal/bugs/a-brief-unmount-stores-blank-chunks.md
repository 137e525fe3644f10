# A brief unmount stored blank chunks

**Found by** a model as tester. A mount was away for 1.5 s during the ingest of a Zarr, N5 or precomputed volume. Over 100 of 1,600 slices
were stored blank, with exit 0.

**Cause.** A chunk that was missing at its read counted as one that the writer had left out.

**Fix.** A chunk is absent only if it was at the start. See [the rule](../checked-reads.md). The same mistake was in three more places. A
DICOM file with no extension whose first read failed was skipped as no image. A renamed end slice was not watched. An export replaced a
destination that it could not look at.

**Test.** `FailedLooks.AReadFailsWhileTheSourceIsAwayOrIsAnother`, and `FailedLooks.EachSystemCallMayFail`, which fails each open, stat,
listing and read of six formats in turn. Without the fix the first failed for all six,
and the second for Zarr and DICOM. The end slice and the export have no test.

**Cost.** A look-up for each opened file, 12 bytes for each chunk's file, and one more stamp for each DICOM slice.

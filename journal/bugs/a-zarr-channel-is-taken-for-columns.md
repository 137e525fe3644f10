# A Zarr array's channels were taken for its columns

**Found by** a model as tester, before any release had the fault. A colour picture with the axis names `[null, null, "c"]` was read as a
volume three voxels wide. With a fourth axis, its slices were offered as channels. 0.7.0 refused both.

**Cause.** [Common words for an axis](sound-names-and-prose-are-refused.md) were matched by any prefix, and "c" begins "columns".

**Fix.** Only whole words from a list count.

**Test.** `HeededFields.OtherWordsForTheUsualZarrAxesAddNothing`. The program was seen to misread its new cases without the fix.

**Cost.** Initials such as `w`, beside an axis with no name, are refused as in 0.7.0.

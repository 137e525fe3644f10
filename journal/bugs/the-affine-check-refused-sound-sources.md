# The new check of affines refused sound sources

**Found by** a model as tester. A C++ source that filled only three rows of its affine, or had rounding in the last row as a computed inverse does, or named the space `scanner`, was stored and sliced by 0.7.1. After [the check](ingest-stored-a-transposed-affine.md) it was refused, and so was Python's copy of such a stored scan. The NIfTI export of a scan with another last row could not be ingested at all. None of this was released. Tilted, thin and very anisotropic scans and single planes were tried too, and passed.

**Cause.** The check asked for exactly 0, 0, 0, 1, though only a translation in that row shows a mistake. A NIfTI export carries the exact affine beside its own, and the reader passed all four rows on.

**Fix.** An ingest completes a last row that is empty, or right to within a millionth, and takes `scanner` for what it says. The NIfTI reader takes only three rows, as the file's own affine has.

**Test.** `Mistakes.AnAffineWhoseMeaningIsPlainIsStored` and `Mistakes.TheExportOfAnAffineThatAnEarlierReleaseStoredCanBeIngested`. Both failed without the fix.

**Cost.** None. A stored scan with a transposed or flat affine, or an unknown space, must still be corrected before Python copies it.

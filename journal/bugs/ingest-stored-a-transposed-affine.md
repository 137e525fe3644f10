# An ingest from C++ stored a transposed or flat affine

**Found by** a model as tester, with a `Source` of its own. An affine filled column by column, as some matrix libraries store it, was acknowledged. Its translation then lay in the last row, which nothing reads. A flat affine was stored too, and its scan measured 0 mm³ and had no default slice. So was the space `MNI`, which is none of the four. `correct` refused all three.

**Cause.** The readers of files, the Python package and `correct` each checked an affine, but the ingest itself asked only for finite numbers.

**Fix.** The check of `correct` moved to `geometry::check_affine`, and every ingest makes it. A restore is spared, so that whatever a release stored can be brought back.

**Test.** `Mistakes.AnIngestRefusesTheAffinesThatACorrectionDoes`. Without the fix, the first affine is stored.

**Cost.** A Python array whose affine is within a thousandth of flat is now refused too. A scan that has such an affine must be corrected before Python can copy it.

The check at first [refused too much](the-affine-check-refused-sound-sources.md).

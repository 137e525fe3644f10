# A mask that takes its scan's affine is said to be in another space

**Found by** a model as tester, on 0.7.0. The manual's `ingest("mask", array, affine=scan.info.affine)` beside a scan in MNI coordinates makes statistics and `like` warn of different spaces. The figures are right.

**Cause.** An array names no space, and that is stored as the scanner's.

**Open.** Leaving the warning out for equal grids, as the viewer does, would also silence it for a file that does name the scanner. Telling the two apart needs a new stored value. `correct(name, affine=..., space=...)` ends the warning.

**Test.** `test_a_mask_that_takes_its_scans_affine_is_no_stranger` is expected to fail.

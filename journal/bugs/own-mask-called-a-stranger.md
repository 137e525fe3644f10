# A mask that takes its scan's affine is said to be in another space

**Found by** a model as tester, on 0.7.0. The manual's `ingest("mask", array, affine=scan.info.affine)` beside a scan in MNI coordinates makes statistics and `like` warn of different spaces. The figures are right.

**Cause.** An array names no space, and that is stored as the scanner's.

**Fix.** There is no warning if the two scans share a grid, and one came from an input that names no space. Only DICOM and NIfTI name the scanner's. The stored `source` tells, so scans of earlier releases are mended too. A first look had taken a new stored value to be necessary.

**Test.** `test_a_mask_that_takes_its_scans_affine_is_no_stranger` was an expected failure.

**Cost.** An array that really is in the scanner's space, on exactly the grid of a scan in another, gets no warning. A crop or a resampled array still gets one under `like`.

# Interpolated slices replaced measured ones

**Found by** a model as tester. With `--resample`, a copy that had lost 7 of 20 slices replaced the whole scan.

**Cause.** Depths were compared after the gaps had been filled.

**Fix.** Growth needs all the earlier planes, or all the earlier files. Comparing counts alone would still pass a source that lost one slice
and gained two.

**Test.** `test_resampling_lets_a_gap_close_but_not_open`, which fails on 0.6.0.

**Cost.** A resampled series that both moves and grows is reported, and needs `--replace-changed` or `ingest --replace`.

The first fix still stored a copy that had lost both of its ends as a short second scan, since only the end slices are recorded. Such a
series is now known by lying inside the scan.

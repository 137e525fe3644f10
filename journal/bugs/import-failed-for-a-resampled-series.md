# A repeat failed for a series that `ingest` had resampled

**Found by** a model as tester. After the manual's own steps, every import exited with 2.

**Cause.** The reader's refusal came before any look at the cluster.

**Fix.** If a refusal asks for `--resample`, `--round` or `--absent-is-blank`, the files are opened with it, only to see whether a scan has
those voxels. Looking up the UID alone would hide a series that has since changed.

**Test.** `test_a_series_that_ingest_resampled_is_skipped`, which fails on 0.6.0.

**Cost.** Each repeat reads such a series.

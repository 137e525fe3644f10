# A resumed transfer was never stored

**Found by** a model as tester. The late images began with the last slice of a scan whose files had been deleted. The message asked for
those files.

**Cause.** Any partial overlap counted as lost slices.

**Fix.** With `--remove-after-s`, images that reach beyond the scan become a separate scan. Without it the overlap is still reported, since
the user has the other files.

**Test.** `test_a_transfer_that_resumes_after_the_deletion_is_stored`, which fails on 0.6.0.

**Cost.** None that was measured.

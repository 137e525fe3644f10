# One of two swapped masks was skipped

**Found by** a model as tester. Two subjects' masks had been mixed up, and the files were exchanged. `--replace-changed` corrected one
scan, skipped the other as removed, and exited with 0.

**Cause.** The first replacement recorded the old bytes as those of a replaced scan, which an import never stores again.

**Fix.** It is reported, with the command that stores it. Storing it unasked could bring back a purged scan whose name is in use again.

**Test.** `test_a_correction_with_the_former_bytes_of_another_scan_is_reported`, which failed before the fix.

**Cost.** It takes one `ingest --replace`, which 0.6.0 did not need.

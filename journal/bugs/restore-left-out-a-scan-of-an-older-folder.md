# A restore left out a scan of an older folder

**Found by** a model as tester of [an unreleased fix](restore-revives-a-scan-that-came-back.md). A folder that 0.7.1 had written held a scan that had lost its name. After a second founding that name was stored twice. `restore` said nothing of the scan, which 0.7.1 restored as `NAME.v1`.

**Cause.** The record named no history, and `restore` took that for the cluster's own.

**Fix.** If the cluster can tell its history and the record cannot, the scan is restored, as in 0.7.1.

**Test.** `test_a_restore_leaves_out_no_scan_of_a_folder_that_cannot_tell_its_history`, which failed before.

**Cost.** Between an upgrade and the next backup, a restore can still revive a scan that came back to its name and was purged. That loses nothing.

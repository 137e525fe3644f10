# A restore revived a purged scan that had come back to its name

**Found by** a model as tester. A scan was renamed out of the backup's prefix, and its name was reused. It later took that name again and was purged. `restore` on the sound cluster stored it as `NAME.v1`. Random upgrades and returns showed the same for any token while a node of 0.6.0 answered.

**Cause.** `restore` left a scan that had lost its name alone only while the name's history showed the rename. The history drops a rename that is undone, and 0.6.0 shows only the last.

**Fix.** It also leaves the scan if the folder is of this cluster and this history, and the cluster had both that version and the backup's last. Such a cluster saw the scan leave, so it has it or has ended it.

**Test.** `test_a_restore_does_not_revive_a_scan_that_came_back_to_its_name_and_was_purged`, which fails with 0.7.1.

**Cost.** One more call for each such scan.

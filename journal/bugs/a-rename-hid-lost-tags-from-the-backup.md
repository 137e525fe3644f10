# A rename hid lost tags from the backup

**Found by** a model as tester. `consent=withdrawn` was backed up and then lost in `rebuild --force`. The scan was renamed, and `backup --prune` deleted the only record of the tag without a word.

**Cause.** Edits were compared only for a name that still had its scan.

**Fix.** Before it notes that a scan has left its name, `backup` makes the same comparison with the scan under its new name, if there has been a forced rebuild. It fails for the old name, and keeps its record.

**Test.** `test_a_backup_keeps_the_tags_that_a_forced_rebuild_lost_however_many_edits_follow` now renames two scans. It failed without the fix.

**Cost.** None for a cluster that was never forced.

**The first fix missed a case.** Another tester, also a model, let a new scan take the old name before the next backup, or swapped two names. The record was then displaced, and never noted as having left. The same comparison is now made there. `test_a_backup_keeps_lost_tags_though_another_scan_has_taken_the_name` failed without it, and shows that sound scans raise no alarm. The scan that took the name is not saved until the operator has acted.

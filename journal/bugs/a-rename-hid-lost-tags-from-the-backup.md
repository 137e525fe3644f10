# A rename hid lost tags from the backup

**Found by** a model as tester. `consent=withdrawn` was backed up and then lost in `rebuild --force`. The scan was renamed, and `backup --prune` deleted the only record of the tag without a word.

**Cause.** Edits were compared only for a name that still had its scan.

**Fix.** Before it notes that a scan has left its name, `backup` makes the same comparison with the scan under its new name, if there has been a forced rebuild. It fails for the old name, and keeps its record.

**Test.** `test_a_backup_keeps_the_tags_that_a_forced_rebuild_lost_however_many_edits_follow` now renames two scans. It failed without the fix.

**Cost.** None for a cluster that was never forced. If another scan takes the old name before the next backup, the tags are still not compared.

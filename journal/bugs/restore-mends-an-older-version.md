# A restore mended an older version than the backup had

**Found by** a model as tester. After `rebuild --force` the survivors knew only a damaged version 1. `restore` stored its voxels
under a 13-digit number and exited with 0, and the next `--prune` deleted the last copy of version 2.

**Cause.** `restore` looked for a copy of the damaged voxels before it looked at the record. Pruning took any higher number for a
replacement.

**Fix.** `check_not_behind` runs before a mend, and fails with the command that brings the newer version back. Pruning follows
[the rule for pruning](../what-a-backup-may-forget.md).

**Test.** `test_a_cluster_that_is_behind_its_backup_is_an_error`, which fails on 0.6.0. It gets behind through an older folder;
the forced rebuild was run only in the tester's script.

**Cost.** One call for each name that differs.

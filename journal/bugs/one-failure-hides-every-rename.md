# One failed scan kept a backup from noting any rename

**Found by** a model as tester. Beside a damaged scan, a renamed and purged scan was restored under its old name. The same tester
found that after an adoption a purged scan was never pruned.

**Cause.** One flag stood for all scans, and only the present cluster could vouch for a removal.

**Fix.** Each copy is judged by itself, and its end is stored. See [the rule for pruning](../what-a-backup-may-forget.md).

**Test.** `test_a_scan_that_fails_keeps_no_other_rename_from_being_noted` and `test_a_purged_scan_is_pruned_after_an_adoption`,
which fail on 0.6.0.

**Cost.** None.

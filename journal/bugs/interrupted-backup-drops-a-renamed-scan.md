# An interrupted backup dropped a renamed scan

**Found by** a model as tester. A scan was renamed and its name reused. A backup was interrupted after the old name, and a restore
brought the scan back under no name.

**Cause.** The name's record held the only description, and was overwritten.

**Fix.** The write that displaces a description keeps it, with the new name, until that is saved. `restore` uses it. Writing the
new names' records first was considered, but two swapped names would then need two writes at once.

**Test.** `test_a_renamed_scan_outlasts_a_backup_that_saved_only_its_old_name`, which fails on 0.6.0.

**Cost.** One call for each replaced scan.

# A failed backup revived a purged scan

**Found by** a model as tester. A purged scan's name was reused, the new scan's copy failed on a full disk, and a restore brought
back the purged one.

**Cause.** `removed` was cleared before the copy was made.

**Fix.** It is cleared by the write that names the new copy. Until then `restore` fails for the name, and says that it has no copy
of the later scan.

**Test.** `test_a_failed_copy_under_a_reused_name_revives_nothing_and_leaves_no_part`, which fails on 0.6.0.

**Cost.** None.

# Other users could list a backup's names

**Found by** a model as tester. In a folder that existed with mode 755, every local user could list the scans.

**Cause.** The mode was set only on a folder that `backup` made.

**Fix.** Each backup takes the rights of the group and of others from the folder, and warns if it cannot, as on FAT.

**Test.** `test_a_folder_that_exists_is_closed_to_others`, which fails on 0.6.0.

**Cost.** None. The homes within were already the owner's alone.

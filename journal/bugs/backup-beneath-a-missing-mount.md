# A backup went beneath a missing mount

**Found by** a model as tester. With the backup's disk in `/etc/fstab` and not mounted, the nightly `backup` copied every scan to the root file system and exited with 0. The real backup lacked the new scans, and the mount then hid the copy.

**Cause.** An empty mount point looks like the folder for a new backup. `join` and the nodes check for that, and `backup` did not.

**Fix.** `backup` makes the same check, also if an earlier release has begun a backup there.

**Test.** `test_a_backup_is_not_begun_beneath_a_missing_mount`, which fails with 0.7.1.

**Cost.** A backup beneath a stale line of `/etc/fstab` is refused until that is removed. A disk that the file does not list is still not noticed.

**What went wrong.** The first fix made `backup ""` exit with 1 and the C++ library's words. It exits with 2 again, as `test_a_backup_to_no_folder_is_bad_input` shows.

**Links.** At first a mount point that `/etc/fstab` names by a symbolic link was not noticed, by nodes either. `realpath` on every line could hang on a dead mount that has nothing to do with the folder. So links are followed one part at a time, and nothing is looked at within a mount that is neither above the folder nor on a local disk. A link that itself lies on such a mount is still not followed. The test's case `link` failed before, and `Mounts.LinksInFstabAreFollowedUnlessTheyLieOnAnotherRemoteMount` has the other shapes. It caught a first attempt that took a loop of links for their folder.

# A scan that was purged before an adoption came back under a made-up name

**Found by** a model as tester, with random histories that went on through two restores. In three of twelve, a restore stored one scan
too many, such as `c.v7`. Between a restore and the first `backup --adopt`, a scan had been purged, and its name had seen a rename and a
new scan. Release 0.6.0 did not do this. It came with [the rule on what a backup may forget](../what-a-backup-may-forget.md).

**Cause.** A record lists a copy as `renamed` while its scan may live on unsaved, and `restore` stores such copies. The entry was dropped
only when the copy had ended, and a copy from before an adoption never ends unless its voxels are saved elsewhere.

**Fix.** The entry is also dropped once the cluster had that number and a listing of every name shows no unsaved scan with those
voxels. The copy itself is still kept.

**Test.** `test_a_scan_that_was_renamed_and_purged_after_a_restore_stays_purged` failed before the fix. Its control, which adopts first, passed.

**Cost.** None.

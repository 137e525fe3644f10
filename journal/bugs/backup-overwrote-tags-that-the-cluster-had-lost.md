# A backup overwrote the tags that the cluster had lost

**Found by** a model as tester, by reading, and shown by another. A scan was tagged while one of three nodes was down, and backed up. The other two were destroyed. After `rebuild --force` the scan had its old tags, and the next backup saved those over the last copy of the new ones, and exited with 0.

**Cause.** Tags and protection change without a new version, and a backup compared only versions.

**Fix.** A name's state now has the ids of its last eight edits, which its commit record already kept, and the backup saves them. If the tags differ and the cluster lacks the last saved edit, the cluster is behind, as with a lost version.

**Test.** `test_a_backup_keeps_the_tags_that_the_cluster_has_lost`, which failed before.

**Cost.** Each backup makes one more call for each name that was ever edited. The nodes must have this release, and a backup must have run since.

**A wrong guess.** The first fix compared `layout_epoch`, which needed nothing new of the nodes, and passed its test. On a real forced rebuild it failed, since the repair that follows raises the epoch too.

**Open.** Eight further edits before the next backup hide the loss: `test_a_backup_keeps_lost_tags_though_the_scan_was_edited_eight_times_since` is expected to fail.

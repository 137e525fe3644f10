# A backup overwrote the tags that the cluster had lost

**Found by** a model as tester, by reading, and shown by another. A scan was tagged while one of three nodes was down, and backed up. The other two were destroyed. After `rebuild --force` the scan had its old tags, and the next backup saved those over the last copy of the new ones, and exited with 0.

**Cause.** Tags and protection change without a new version, and a backup compared only versions.

**Fix.** A name's state now has the ids of its last eight edits, which its commit record already kept, and the backup saves them. If the tags differ and the cluster lacks the last saved edit, the cluster is behind, as with a lost version.

**Test.** `test_a_backup_keeps_the_tags_that_the_cluster_has_lost`, which failed before.

**Cost.** Each backup makes one more call for each name that was ever edited. The nodes must have this release, and a backup must have run since.

**A wrong guess.** The first fix compared `layout_epoch`, which needed nothing new of the nodes, and passed its test. On a real forced rebuild it failed, since the repair that follows raises the epoch too.

**Further edits.** Eight edits before the next backup hid the loss, and so did one correction, which gives the scan a higher number. A model found the second by reading. A name's state now has the cluster's version floor, which a forced rebuild raises, and the backup saves it. If it has risen, only the saved edit itself clears the scan, under any version number. So a scan that lost nothing is reported if it is edited eight times between the last backup before a forced rebuild and the first after it. `test_a_backup_keeps_the_tags_that_a_forced_rebuild_lost_however_many_edits_follow` failed before. Its corrected scan still failed after the first attempt, which renewed the saved edits before it compared them.

**Considered.** Reporting every scan with eight new edits would fail the backups of healthy clusters. A longer list only moves the limit, and older nodes would cut it. A count within each edit's id leaves too few random bits to tell two edits apart.

**Open.** If all nodes go back to copies of their disks, no floor rises, and eight edits or a correction still hide the loss: `test_a_backup_keeps_lost_tags_though_the_scan_was_edited_eight_times_since` is expected to fail.

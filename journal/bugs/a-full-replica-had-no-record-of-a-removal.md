# A node with no free byte stored no record of a removal

**Found by** a model as tester. It stored the commit record, which does not show that the removal took effect. If all other nodes that knew went back to a backup, the scan returned.

**Cause.** A record that stands beside no extents was never written into the disk's reserve, which was kept for commit records. The call reported success, and nothing sent it again.

**Fix.** Such records may use half of the reserve. And the controller sends a metadata replica any record of a removal that it lacks, at each visit, which is now also due when a node regains room.

**Test.** `test_a_replica_with_no_free_byte_stores_the_record_of_a_removal`, which was an expected failure, and `Records.OfARemovalReachAFullReplicaWhenItHasRoomAgain`. Both fail without the fix.

**Cost.** Removals can leave a disk with no free byte only 16 of its 32 spare files for commit records. Each visit walks the controller's list of names once. After an upgrade, or when a name's replicas change, the records that are missing are written.

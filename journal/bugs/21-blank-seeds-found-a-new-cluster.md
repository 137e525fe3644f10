# 21. Blank first machines founded a new cluster

Since 0.5.0 [only a command creates a catalog](../only-a-command-founds.md). That replaced the automatic founding described here, and ended the ways in which a file, an old folder or a token could found a cluster again.

**Found by** a model, as tester, on 0.3.0. The first three machines were replaced with their disks, and started alone. They said that a scan did not exist, and gave out its version 1 again.

**Cause.** They look exactly as they did on the first day. They listened for 2.5 s, and then opened an empty catalog.

**Fix.** An empty catalog opens only beside a node that remembers the cluster, which the settings' stamp shows. Founding sets that stamp. `init` leaves the file `unfounded`, and the first use deletes it: a founder's `join` from that folder, or the
first admin command with that `admin.json`, which the manual already asked for. `catalog found` does it by hand, and `up` does it if none of its nodes has run. The listening is gone.

**Test.** `LateDecisions.BlankSeedsDoNotTakeTheClusterForNew` and `tests/system/test_founding.py`.

**Cost.** An operator who uses only a copy of `admin.json` has one more step.

**What a tester broke.** The whole folder was copied, the copy founded the cluster, and the original kept its file. A plain `status` later founded it again. The file now lapses after a week, and founding prints a line.
No design closes that week: blank machines and unused files are, byte for byte, the first day (`test_an_unused_copy_of_the_files_does_not_found_the_cluster_again`, expected to fail). So a second founding is made harmless instead.

**A second founding.** Its markers have later stamps, so they outranked the first's. The old version was left as unaccounted data, which `status` advises to discard. Now a marker keeps the stamp of its name's first commit.
A version whose record has another origin than the catalog's is a rival: it was committed, and nothing ended it. The stocktake, and every discard, first give it a name. The earlier history gets the name back, and the other
version becomes `NAME~ID`. Its id is a hash of the old name, so the record keeps that. The `SecondFounding` stories and `test_a_second_founding_replaces_no_scan_and_loses_none` show it.

Until the old nodes are back, and for a few seconds more, the second founding still denies the old scans, and shows its own version 1. Clients of 0.3.0 cannot read a `NAME~ID`.

**A removed name.** A model, as tester, showed that a name which the first had removed went on from the second's numbers. The tombstone has no extents, so it is no rival, and the later marker replaced it.
The stocktake now raises the name's number to that of a tombstone among the records, and a version that the second founding has numbered lower gets the next (`SecondFounding.GivesNoNumberOfARemovedNameAgainOnceTheOldNodesAreBack`).

**What is left.** The answers given before the old nodes return. No fix is left to try: whatever founds a new cluster from those bytes also founds this one.

**Options not taken.** A founding's id in every handshake, as etcd has, keeps the two apart for good, and leaves the operator to join them by hand even if the second stored nothing. An origin in the rank
would close those few seconds, but a stray first commit on one node would then outrank all that was acknowledged since.

**Ids.** A `join` at blank first machines was given an id in use. It cannot wait for the founding, since the manual founds after the joins. So such an id is provisional, and the node asks again before it touches its disks
(`test_blank_first_machines_give_no_id_that_is_in_use`). The founding command waits up to 5 s for those nodes, so that the first `status` shows them. After a second founding an id can still be given twice. One of the two
machines then exits as a clone, and joins again with its disks.

**One seed.** A model, as tester, showed that a cluster with one seed could not be founded by its admin. The seed refuses tokens until it meets another node, and the others waited for the founding.
A node that knows of no other now accepts `catalog found` all the same, as it accepts `rebuild --force` (`test_a_lone_founder_that_joins_with_a_copy_of_the_file_is_founded_by_the_admin`).

**A first attempt.** It kept etcd itself from starting until the cluster was founded. That would also protect the ids, but every later `join` waits for the catalog, so the old manual's order of steps would have hung. The idea
of founding at the admin's first command is from an earlier, unmerged attempt.

**Folders from before the first day was over.** A model, as tester, restored two kinds on 0.4.0. A founder's folder from before its first start still held `unfounded`, and founded the cluster again at any age. The file now keeps
its date, and lapses with the week (`test_a_founders_folder_founds_no_cluster_once_the_week_is_over`). One that 0.4.0 wrote has no date, and does not lapse. A folder with a provisional id waited for ever to confirm it, once the first machines
were retired. Disks that have been used since that `join` now confirm it (`test_a_folder_from_before_the_founding_takes_its_id_from_its_disks`).

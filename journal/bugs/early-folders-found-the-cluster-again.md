# Early backups of the first folders opened an empty catalog

Since 0.5.0 [only a command creates a catalog](../only-a-command-founds.md). That replaced the automatic founding described here, and ended the ways in which a file, an old folder or a token could found a cluster again.

**Found by** a model, as tester. The first three folders were backed up before three more nodes joined. Those machines were replaced, the folders were restored beside blank disks, and they started first. A scan was "not found", and its version 1 was given again.

**Cause.** The restored roster counted as remembering the cluster, and all three nodes in it answered.

**Fix.** A node whose disks are all blank keeps the members that its folder lists, but not the settings' stamp. So it is [like a blank machine](21-blank-seeds-found-a-new-cluster.md) until another node or the catalog tells it of the cluster.

**Test.** `LateDecisions.SeedsWithEarlyFoldersAndBlankDisksDoNotTakeThemselvesForTheCluster`.

**What failed first.** The catalog then stayed closed after the silent nodes were forgotten, as `GivenUpNodes.HaveNoNumberGivenAgainAndKeepTheirScans` showed. Giving up nodes now sets the stamp, as `rebuild --force` does.

The next tester made the disks' folders only after the nodes had started. An absent disk had counted for the folder, and no longer does.

**Cost.** If the catalog and every data disk of the running nodes are lost, the cluster waits for `catalog found` or for the other nodes.

**Backups that include `catalog/`.** The restored catalog gave the nodes their stamp again, and three blank nodes agreed with it. A catalog now gives the stamp only once it is proven, and a node whose folder has outlived
its disks is no witness until it has the stamp (`LateDecisions.SeedsWithEarlyFoldersAndLateBlankDisksDenyNoScan`). If every node starts on blank disks, the cluster now needs `rebuild --force` or `catalog found` even if
its catalog is whole. A node that alone has blank disks answers for no marker until its first heartbeat.

That narrows a promise on purpose. An old catalog used to mend itself with no operator, and beside none but blank disks it now waits, so that it denies no scan. The random schedule that wipes every marker was right to
expect the old behaviour, and one of 900 further seeds failed on it. That schedule now runs `catalog found` if it has left every disk blank.

A first version doubted every node that had run and had no stamp. That took in one which was stopped in its first second, and `test_blank_first_machines_give_no_id_that_is_in_use` failed.
The roster now says whether it is in doubt, and a node that joins saves the stamp before it keeps a marker.
The random schedules then showed that disks with only tombstones on them were taken for blank (`LateDecisions.DisksThatHoldOnlyTombstonesAreNotBlank`).

A further tester put only `catalog/` back, into reinstalled folders. A member beside no roster now puts the node in doubt too (`LateDecisions.AnEarlyCatalogInNewFoldersDeniesNoScan`).
It also showed that an empty cluster of 0.2.0 came into doubt at its second start without disks (`LateDecisions.AnEmptyClusterOfAnOldReleaseOpensThoughItRestartsBeforeItsDisksAreMounted`),
and that nodes in doubt advised giving one another up. They now say to start the other nodes.

**What is left.** If the data disks go back with the folders, it is [the case that no design mends](21-forgetful-nodes.md). Nor are folders of 0.2.0 or earlier doubted (`KnownIssues.EarlyFoldersOfAnOldReleaseBesideBlankDisksDenyNoScan`,
expected to fail). Those releases kept no roster on the disks, so the upgrade of an empty cluster looks the same. The one fix left would make that upgrade wait for `catalog found`.

**Folders of 0.2.0, later.** They came to be doubted if every disk had no label at the start. That was known only in memory, so a node that was killed between labelling its disks and saving its roster forgot it.
`mounts.json` is written before the label, and now says that the disk `came_blank`. `RealDisks.ADiskThatCameBlankIsKnownAsSuchAfterARestart` shows that, and `LateDecisions.EarlyFoldersOfAnOldReleaseBesideBlankDisksDenyNoScan` what follows from it.
They replace an expected failure in the simulation, whose store has no such file. A node that cannot write its own folder just then still forgets.
`test_early_folders_of_release_02_beside_blank_disks_deny_no_scan` shows both on real nodes, with a roster that is cut down to the form of 0.2.0.

# A folder from before disks were added hid those disks

**Found by** a model, as tester. Four nodes of one disk were backed up, given three more disks each, and restored by the manual. 14 of 40 scans were "not found", a name got version 1 again, and `status` showed every disk as `ok`.

**Cause.** Only `node.json` listed the disks. Each node had read all that it knew of, and so counted as a witness.

**Fix.** `join` stamps its list of disks, and the node writes the list into each disk's label. A node that finds a later list at its start uses that. A disk that shows one later stays `failed`, and `status` asks for a restart.
A list counts only for the same node.

The first form of this brought back bug 6, as a model found at once. The old `mounts.json` did not know the added disk, so its bare mount point was labelled and filled.
A disk that only a label lists must now have a label of its own (`RealDisks.NothingIsWrittenBeneathADiskThatOnlyALabelLists`).
That held for the whole run, as a tester found, and now ends once the disk has been in use (`RealDisks.OnceSuchADiskHasBeenInUseABlankOneMayReplaceIt`).
Another model found two more holes. The list was adopted in memory only, so the old disk's later failure cost the node all of its disks; it is now saved.
A trailing slash in the second `join` made the list look like another place's (`RealDisks.AListCountsThoughItsPathsEndInSlashes`).

Three gaps were closed later, each of which a model as tester had shown or read from the code:

| Gap | Now | Test, in `RealDisks` |
|---|---|---|
| Earlier releases stamp nothing, so an upgraded node's labels had no list | They get one at the first start. Two lists without stamps cannot be ordered, so the node uses the disks of both | `AFolderFromBeforeAnEarlierReleaseAddedADiskFindsThatDisk`, `OfTwoListsWithoutStampsNeitherDropsADiskOfTheOther` |
| A list had to include the path at which it was found, so a link or a new mount point voided it | It always counts, and the disks' ids tell which paths lead to the same disk | `AListCountsThoughItReachesADiskByAnotherPath`, `AListCountsThoughADiskHasLeftItsPlace` |
| The old list was taken into use before the later one was seen, which labelled a blank disk that had been dropped | The labels are read before anything is written | `ABlankDiskThatALaterListHasDroppedIsNotWritten` |

The rule on paths had also kept a copy of a local cluster from the original's disks, so local clusters now keep no list. A first form kept only those of the folder's own disks that had labels. Two older tests failed on that, and it would have dropped a disk that was late.

A model as tester then showed that such a node never started while a disk hung: the store that had only read the labels was destroyed first, and waited for that read. It now goes in the background, and the start waits 20 s for such a disk
(`Damage.ADiskThatHangsDoesNotKeepARestoredFolderFromStarting`).

The same tester put two disks back at the folder's paths and mounted one late. That one was dropped, and the later list's dead paths were written to the labels for good, which closed the catalog if all nodes did so.
Once one disk is found at the folder's paths, missing ones are now awaited there, and the labels keep the list of the `join` until all are found (`RealDisks.DisksThatAreBackAtTheFoldersPathsMayComeLate` and the test after it).
If more are missing than the folder has vacant paths, the dead paths showed as `failed` until the next start, as a further tester showed, and two of them made the node count as absent.
Now a path that has had no disk is dropped once the node has found as many different disks as the `join` listed (`RealDisks.SuchAPathIsDroppedWithoutARestart`).
The first form counted any disk, and a model as tester hid a missing one from `status` with one that the `join` had left out. Only those that came with that list in their labels now count (`RealDisks.ADiskThatWasLeftOutOrIsBlankDoesNotStandForALateOne`). If one was replaced with a blank one meanwhile, the dead paths stay until a restart.

**Test.** `test_folders_from_before_disks_were_added_use_all_the_disks`, `RealDisks.TheLatestListOfANodesDisksCounts` and the two tests after it.

**Cost.** Each `join` has the labels written again. Their format is still 2. A node's start reads each label once more.

**Options not taken.** A note is on only two disks, which may both be new ones. A file that `join` writes would be missing from a disk that was replaced since.

**When none of the folder's own disks has the later list,** because all are blank or were left out, this entry once said that no fix was left: a search for labels would take back disks that were dropped on purpose.
That was wrong. It is the list that should be searched for, not the disks. A dropped disk's list is older than the folder's and loses, and an added disk's is newer and wins, by the rule that was already there.
So a starting node also reads its labels in the folders beside its own (`RealDisks.AFolderWhoseOwnDisksAreBlankFindsTheLaterListBesideThem` and the two tests after it).
The first form read any file called `label`. Beside a FUSE mount that shows a disk image under every name, that delayed the start by seconds, so only small files are read.
It does not search every mount: that would wake automounts, and would find the disks of a restore drill on the same machine.

**Disks under another parent folder** are found through other nodes. Each node tells its list to the voters and the next three nodes, which keep it as a note and answer with the latest that they have.
That is only a place to look, and the labels still decide, so a list from a clock that ran ahead cannot send a node to dead paths. A node asks the voters before it opens its disks. If the news comes later, as when all start together, it starts again within its process.
`test_a_restored_folder_hears_from_other_nodes_where_its_disks_are` shows both, and fails on 0.7.0.

We did not put the lists in the roster. It is sent whole to every node, would grow by every disk's path, and a node of an earlier release would drop the field and then never agree with the controller.
The cost is one call to each keeper at each start, and up to half a second if a voter is frozen. A node that hears late is a witness for those moments.

**Still open** in two cases, in which nothing that the node can reach knows of the disks. All of its keepers may have lost sight of their own disks too. Or no label has a list, because the folder was restored before 0.4.0 or a later release first ran.
In the second, an added disk is byte for byte what a dropped disk or a backup of one would be, and adopting a backup would write to it. No node can have been told of it, since those releases told none.
To the cluster it is a node that has lost those disks. One such node costs nothing, and several are [forgetful nodes](21-forgetful-nodes.md). `RealDisks.AFolderWhoseDisksWereNeverToldOfAnotherFindsThatDisk` is expected to fail.

**Why no rule closes them.** Take a node whose folder lists disk A, beside a disk B with its label and no list. Either B was added after the folder's backup, or an operator dropped B or copied it from a backup.
Every byte that the node can reach is the same. Using B is wrong in the second case, and ignoring it in the first. The third choice is to stop being a witness while B is there. That closes the catalog of a sound cluster
whose nodes have such old disks beside them, and does nothing if B lies under another folder, where the node cannot tell it from no disk at all.

A model later weighed two more rules, and built neither. B could be taken only if it has extents of a version that A has, and none of A's. That leaves backups of A alone, and dropped disks whose copies A has regained. But it takes a disk that was dropped
just before the upgrade, or a backup of that disk, and the node would then free files on it. The expected failure's own setup is also that history. Or B could be read and never written. A restore drill's copy would then bring its later commit records into the real cluster.

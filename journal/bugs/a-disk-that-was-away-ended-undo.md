# A disk that was away for seconds ended deleted versions

**Found by** a model as tester. A node had a full small disk and an empty large one, as after a disk is added. While the large one was away, the deleted versions on that node were freed for good.

**Cause.** A node's room is that of the disks which work just now. The controller took it for a node with under a tenth free.

**Fix.** A node with a failed or read-only disk says so, and nothing gives way for its tenth. It still does if a writer fills the node, if a repair finds no other room, or if `fitness_of` says that no scan can be stored, or [only in fewer racks](a-deleted-version-kept-a-rack-full.md).

**Test.** `NeedlessRoom.IsNotMadeOnAFullDiskWhileAnotherOfItsNodeIsOutOfUse` and `Fitness.ADiskThatIsFailedOrReadOnlyHidesANodesRoom`, which we saw fail without the fix. On four real nodes we took the large disk away for 12 s: `undelete` then failed with 0.7.1, and worked with the fix.

**Cost.** Such a node can stay full, and be left out of new scans, until its deleted versions expire. A node of an earlier release tells only of a failed disk.

# A deleted version kept a rack full

**Found by** a model as tester, on four real nodes in two racks. One had a dead disk, and a full one that mostly held a removed scan. The drain of the other node in its rack stalled for want of room, and a new scan got both copies in the other rack. With 0.7.1 the drain took under a second.

**Cause.** [An unreleased fix](a-disk-that-was-away-ended-undo.md) kept the deleted versions of a node with a failed disk while any scan could be stored. It did not ask in how many racks. The drain freed nothing either, since it takes a full node for unable whatever could be freed there.

**Fix.** They are kept only while scans can be stored in as many racks as with that node's room.

**Test.** `NeedlessRoom.IsNotRoomWithoutWhichNewScansWouldLieInOneRack` and `.NorRoomWithoutWhichADrainWouldLoseARack`, which we saw fail without the fix.

**Cost.** If the full node is all that a needed rack has, a disk that is away for seconds ends its deleted versions, as in earlier releases.

**A wrong guess.** We expected the same stall without racks. On three real nodes no scan could be stored during the drain, and in the simulator the room was freed for other nodes, so both drains ended.

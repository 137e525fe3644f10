# A loss during a rebalance was never repaired

**Found by** a model acting as a tester. The old copies of a rebalance filled most of the free space, and a node died. Its extents stayed on one disk, though everything fitted.

**Cause.** Repair waited for room. The trim that would have made it waited for every holder, also the dead one. So did the calling off of a half-done move, during which
nothing of a version is freed.

**Fix.** Both wait only for holders that are expected back. The extents of a holder that is gone are unconfirmed, so their spares stay, as those of any unconfirmed
extent do. A trim still stops if a further holder is lost.

**Test.** `Room.OldCopiesAreFreedForARepairThoughAHolderIsLost` failed before the fix, for a loss after the switch and for one in mid-move.

**Cost.** None. A trim names at most 1,048,576 unconfirmed extents, so it still waits if the lost node held more than that of one version.

**The first fix was not enough.** The tester's script then failed in one run of three. Every extent had two copies, but many second copies were spares on the wrong
nodes, and took the room that the right ones needed. In the simulator, with disks that would end 89% full, 10 of 12 scans were never repaired.

A repair that does not fit now brings such spares to their heirs, as far as there is room, and a trim frees a spare once the heirs have enough copies. The two take turns until
the move fits. Heirs never free theirs, so no two nodes count on each other. All 12 scans are then repaired, also at 93%. `Room.ARepairEndsThoughItsOwnSparesTakeTheRoomThatItNeeds` plays three of them.

**Still open.** With no rebalance at all, 2 of 12 scans stalled on disks that would end 91% full, and 5 of 12 at 93%, before and after this change. The likely cause is that the heirs' shares are uneven.

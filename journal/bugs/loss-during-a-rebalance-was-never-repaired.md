# A loss during a rebalance was never repaired

**Found by** a model acting as a tester. The old copies of a rebalance filled most of the free space, and a node died. Its extents stayed on one disk, though everything fitted.

**Cause.** Repair waited for room. The trim that would have made it waited for every holder, also the dead one. So did the calling off of a half-done move, during which
nothing of a version is freed.

**Fix.** Both wait only for holders that are expected back. The extents of a holder that is gone are unconfirmed, so their spares stay, as those of any unconfirmed
extent do. A trim still stops if a further holder is lost.

**Test.** `Room.OldCopiesAreFreedForARepairThoughAHolderIsLost` failed before the fix, for a loss after the switch and for one in mid-move.

**Cost.** None. A trim names at most 1,048,576 unconfirmed extents, so it still waits if the lost node held more than that of one version.

# One disk of several could still end an undo

**Found by** reading, after [a disk that was away ended deleted versions](a-disk-that-was-away-ended-undo.md). There were two ways left.

**A disk fails while room is being made.** The controller asks a node for its room before each version that it gives up. It compared that fresh answer, without the disk, with a tenth of the node as the last heartbeat had told it, with the disk. So a node that needed one version freed could lose them all.
The answer now says whether a disk is out of use. The tenth then counts only if the heartbeat says so too, and either a writer or a repair asks, or the cluster could not do without that node's room.

**A version lies only on the read-only disk.** When a writer filled the node, such a version was given up, though that freed nothing there. Extents that are at risk on a node with a disk out of use now count as no room to gain.

**Test.** `HiddenRoom.EndsNoUndoThoughItsDiskFailsWhileRoomIsBeingMade`, in simulation. `HiddenRoom.WhatOnlyAReadOnlyDiskHasCountsAsNoRoomToGain` checks only the arithmetic of the second, since a simulated node's disks turn read-only together.

**Cost.** While a node has a disk out of use, a version whose every extent there has a bad index does not give way for that node. A node of 0.7.2 tells neither fact, and is judged as before.

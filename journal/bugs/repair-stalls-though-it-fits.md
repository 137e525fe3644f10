# Repair stalled on nearly full disks, though its copies fitted

**Found by** a model, in the simulator. Five nodes lost one. With one large scan, repair stalled for good in 1 of 8 runs if the rest would end 89% full, in 5 at 93% and in all at 96%. The extents got spares, but `status` showed missing copies for ever.

**Cause.** A layout could give a node its whole share of the lost copies, or nothing. With a large scan, the first overfilled that node and the second overfilled the others. With many scans, nodes filled up one after another, and the last scans found room only on the node that held their other copy.

**Fix.** A node can now [take a part of its share](../rationing-a-repair.md), and the fullest nodes are spared while others have twice their room. A drain is rationed too.

**Test.** `RepairEnds.*`. Before the fix, a sweep of the same story stalled in 24 of 120 runs between 89% and 96%. After it, none of 128 runs stalled at 93% or 96%, and 6 of 64 did at 97%. Repair may fill a node to 98%.
On five real nodes with one scan, at the same size of scan and disks, 0.7.0 had not ended after 60 s, and the fix had within 8 s. Clients of 0.6.0 and 0.7.0 exported the rationed scan whole. That was one run each.
`RepairEnds.RandomBadDisksShortagesAndDeathsDuringMoves` is new too. It gives the simulator unreadable disks and shortages, beside racks, read-only disks and deaths during moves. Once faults stop, all jobs must end, layouts must stop changing, every holder must have a sound copy, and a deleted version must still be there. It found nothing in 620 seeds.

**One roomy node.** If nearly all the room is on one node, the extents whose last copy is there had nowhere to go. The cramped nodes now [shed other copies](../shedding-for-a-repair.md) onto it. `RepairEnds.ThoughOnlyOneNodeHasMoreRoomThanIsLeftForIngests` fails without that.

**Still open.** Shedding needs a little room on the cramped nodes. If they are quite full, no step of today's layouts helps, and `RepairEnds.ThoughAllTheRoomThatIsLeftIsOnOneNode` is expected to fail. A cluster's only scan also stalled, on twelve nodes at 98%: it must shed in one move, and had no other scan to ask.
`status --check` now [fails beforehand](check-counted-room-beside-the-other-copy.md) in both cases.
A repair that has already stalled is not helped either, because its spares have taken the room. Two real clusters that stalled under 0.7.0 at about 97% stayed so after the upgrade. That case has no test.

**Cost.** A rationed layout has up to 32 more steps, or one for each node that left. Finding it takes up to 32 more looks at the version, and only where repair used to stall.

**A wrong guess.** Nodes were first spared only under a tenth of free room. In a small cluster a node's share of a loss is larger than that, so it came too late.

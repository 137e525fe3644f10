# The refill of a full node takes in no node from outside the layout

This bug is open.

**Found by** a model that ran more seeds of the simulator. Seeds 3196, 3417 and 3443 of `Room.RandomSwapsAmongNearlyFullNodesAreSortedOut` broke `repair_does_what_can_be_done`: two to four extents still waited after 20 minutes. The system is wrong, and the check is right. It was not tried on real processes.

In each seed one scan's layout had shrunk to three of the five nodes, and one of the three was full and lacked copies. Nothing was lost. Each waiting extent had two copies or more, counting its spares, and `status` said that room was lacking.

**Cause.** A full node that lacks a part of its share must leave the layout. `Jobs::Place::exclude` then sets `Limits::refills`, and `Planner::wanted` treats the move as a repair, which adds no node unless too few members would be left. So the other two members must each take the whole scan, and have no room for that. The nodes outside the layout have room, but join only once the repair is done. One node that is added does not help either. Spares go only to members, so once they are full too, extents stay at one copy.

**What we tried.** We let a refill add nodes whenever every holder is up, and turned that on only after each seed had become stuck. All three then passed. We did not keep it, since it would make every refill wait for a join, a rebalance or a third copy, and there was no time to test a narrower rule. That rule would be to add nodes only when no layout of the present members fits.

It was also not enough when the other members had no room at all. Nodes join before others leave, and the layout that results still gave the full members four copies to take. Adding two empty nodes at once did repair that case, since the scan then moves to them whole.

**Test.** `KnownIssues.AnAddedNodeTakesTheCopiesThatAFullNodeLacks`, which is expected to fail.

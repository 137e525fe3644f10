# `status --check` counted room on the node that has the other copy

**Found by** a model as tester. It compared `fitness_of` with the planner. With one large node among full ones, the check passed, though after a loss many extents could get no second copy. With three nodes, no layout at all could give them one.

**Cause.** The check added up the room of all other nodes. It knew only for racks that a copy cannot join its twin.

**Fix.** One rule covers racks and nodes. Each can take no more of a lost node than the part that it does not share with it, which is estimated from what each holds. A read-only node no longer counts towards the nodes that could hold every copy.

**Test.** `Fitness.NorDoesRoomOnTheNodeThatHasThem` and `.NorDoesOneLargeNodeAmongFullOnes`, which we saw fail without the fix. `.AmpleRoomRepairsAnyLossHoweverUnevenlyTheNodesAreUsed` guards against false alarms. Two older tests expected that only one of three nodes was irreparable, where all three are, and a third that three nodes with one full had no problem.

**Cost.** The check now fails on such clusters. It does not count on [shedding](../shedding-for-a-repair.md), which may still repair them.

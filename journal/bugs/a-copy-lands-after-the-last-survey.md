# A copy lands between a move's last survey and its switch

This is open. It loses no copy.

**Found by** a model that ran more seeds of the simulator. Seed 3238 of `Repair.RandomDiskFaultsKeepEveryInvariant` broke `good_copy_stays_in_reach`: extent 9 of s025 had fewer copies in layout 5. It was not tried on real processes.

**Cause.** The extent had one copy, on node 2, whose reads often failed. Node 4 was refilling the other, so slowly that it was passed over, and a move took it out of the layout. Its write went on. The heir's read of node 2 failed. The last survey found one copy in each layout, so the move weakened nothing and was switched. Node 4's write ended 2 ms after its answer to that survey, and 13 ms before the switch. The oracle looks at the disks at the moment of the switch, and counted two copies before and one after.

**Which is wrong.** We think that the check asks for more than safety needs. The extent is no worse off than if the write had ended just after the switch, which the check allows. Node 4 is recorded as a stray, a trim keeps the spares of an extent whose holders lack it, and the heir copies it from there. Until then the extent has one copy on its holders, and a spare.

**What a fix would take.** The controller would have to stop or await every fill that it has given up, on the very nodes that it left for being slow. Or the oracle could count only the copies that a node has listed. We changed neither: a weaker oracle needs a second reader, and must still catch a controller that fails to ask.

**Test.** `KnownIssues.ASwitchCountsACopyThatLandsAfterItsLastSurvey`, which is expected to fail. It plays one story twice. The check holds if the write ends long after the switch, and fails if it ends just before. Both times every holder gets its copy, though the late one is the only one that can be read.

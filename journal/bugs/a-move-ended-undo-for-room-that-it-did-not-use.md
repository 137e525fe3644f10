# A move ended deleted versions for room that it did not use

**Found by** a model as tester. It read the code for other cases of freeing on an estimate, and showed two in the simulator. One of five nodes had less room than its even share of a loss or a drain. A deleted version was freed, though the other nodes could take that share. And a drain that could never fit freed it before it stalled. Idle drafts gave way by the same call.

**Cause.** A move made room for its first choice of layout, before it looked for one that fits.

**Fix.** It looks first. If none fits, it asks the nodes what the deleted versions and idle drafts hold, and looks again as if that were free. It gives something up only for a layout that then fits. A repair still does so if none fits, since any room gives more extents a second copy.

**Test.** `NeedlessRoom.IsNotMadeForARepairOrADrainThatOtherNodesCanTake` and `.NorForADrainThatWouldNotFitEvenThen`, which we saw fail without the fix. `.IsNotTheRoomThatAMoveLeavesForIngests` passes before and after, and guards the new count.

**Cost.** A move may now spare a node, or take it out of a layout, where it used to free a deleted version there. A move that finds no room looks up to three times in a turn.

**A wrong guess.** The first tests left the nodes 13% more room than they used. The deleted version's own move then took a node under a tenth free, which ends it rightly.

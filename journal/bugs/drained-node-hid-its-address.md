# A drained node hid the node that took its address

**Found by** a model acting as a tester. A node joined again at the address of a drained, dead one. Six nodes ran, but the catalog shrank to three voters, and two losses closed it.

**Cause.** Hosts are kept by address, and the higher id won unless it was forgotten. So the live node counted as leaving.

**Fix.** At one address, a node that is present and stays comes first.

**Test.** `Voters.ADrainedNodeDoesNotHideTheNodeThatTookItsAddress`. It calls the new function, so it could not be run before the fix.

**Cost.** None.

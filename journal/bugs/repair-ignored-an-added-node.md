# A repair that lacked room ignored a node that was added for it

**Symptom.** A full node had lost copies, and the scan's other nodes had no room for its share. An operator added an empty node, and the extents stayed at one copy.

**Cause.** A repair takes in no new node, so that no other change can hold it up. But nodes join a scan only once its repair has ended, and this one could not end.

**Fix.** When whole shares and rations have both failed, the repair tries again with the group's other nodes in the layout.

**Test.** `RepairEnds.AnAddedNodeTakesTheCopiesThatAFullNodeLacks`, which was an expected failure until then.

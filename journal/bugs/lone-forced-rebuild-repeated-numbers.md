# A forced rebuild through a lone node repeated version numbers

**Found by** a model as tester. One node was left, with an old folder. After `catalog reset`, `rebuild --force` exited with 0. The other nodes returned blank, and a name that had reached version 3 got version 1.

**Cause.** A lone node doubts every token, and a doubted token was not to raise the version floor. But it could still open the catalog.

**Fix.** Every forced rebuild that goes on without too many nodes raises the floor. A doubted token still gives up no node, and changes nothing unless the node has a catalog, which takes the node's own credentials.

**Test.** `test_a_forced_rebuild_through_a_lone_node_repeats_no_number`, whose story gave version 1 without the fix.

**Cost.** None.

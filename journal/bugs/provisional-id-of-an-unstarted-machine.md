# A provisional id was confirmed though another machine had it

Since 0.5.0 [only a command creates a catalog](../only-a-command-founds.md). That replaced the automatic founding described here, and ended the ways in which a file, an old folder or a token could found a cluster again.

**Found by** a model, from reading, and then shown on real nodes. A machine had joined as node 4, and never started. The first three machines were replaced with blank ones, which gave two new machines the provisional ids 3 and 4.
When the old node 3 returned, id 4 was confirmed. One of the two machines would have exited as a clone. No scan was at stake.

**Cause.** A provisional id was given up only if a member had it, and a machine that has never started is no member.

**Fix.** If any member but a founder has an id that this catalog did not give it, an older cluster has come to light. Every provisional id is then replaced with one that no node knows to be used.

**Test.** `test_blank_first_machines_give_no_id_of_a_machine_that_has_yet_to_start`.

**Cost.** One more read of the catalog as an id is confirmed, and some ids stay unused.

**A wrong guess.** An earlier try did not reproduce it. There the old node had its folder, whose list of voters replaced the blank machines' catalog, provisional ids and all. It takes a reinstalled node.

**What a tester broke.** A member that had changed its address looked like one of an older cluster, so machines that had yet to start were renumbered. A move that this catalog has recorded now accounts for it
(`test_a_provisional_id_outlasts_another_nodes_change_of_address`).

# 30. Reinstalled nodes waited for a retired first machine

Since 0.5.0 [only a command creates a catalog](../only-a-command-founds.md). That replaced the automatic founding described here, and ended the ways in which a file, an old folder or a token could found a cluster again.

**Found by** a model, as tester, on 0.3.0. Their disks said that it was forgotten.

**Cause.** A first catalog needed every address of the join file to answer.

**Fix.** Forgotten founders are left out. The nodes with the lowest addresses stand in, until there are two.

**Test.** `test_reinstalled_nodes_do_not_wait_for_a_retired_founder`.

**Found again** by a model, as tester, with folders restored by the manual. Their list of voters was from before two of them were retired. A forgotten voter that is silent now counts as lost,
once no member runs and all nodes but one have been met (`test_restored_folders_do_not_wait_for_voters_that_were_retired_since`).

The same tester found that reinstalled nodes waited for a first machine that was dead and not forgotten. One that the roster shows to have run is now awaited for 3 s, if another node
answers (`test_reinstalled_nodes_do_not_wait_for_one_dead_founder`).

Another model, as tester, killed the one node that then stood in, and nobody founded a catalog. Hence the second (`test_reinstalled_nodes_do_not_wait_for_one_dead_node_once_the_founder_is_retired`).
A further tester showed that a living founder then left the founding to a stand-in whose roster was too old to tell it so. Stand-ins now come last, and are not awaited
(`test_reinstalled_nodes_do_not_wait_for_one_that_missed_the_founders_retirement`).

The tester before also shrank a cluster from three nodes to two. The forgotten voter had no successor and stayed, so the loss of one folder left a running member with no quorum. A forgotten voter that is silent is now removed
in any case, which leaves the quorum at two (`Stewardship.ASilentVoterGoesWithoutASuccessorOnlyIfItIsForgotten`).

A model, as tester, showed the mirror image on 0.4.0. The first founder that remains has a blank disk, or missed the retirement, so it awaits the retired one. The others leave the founding to it, since it answers.
A node that finds a catalog due now *nominates* the one to which it leaves the founding, on its card, and names the retired nodes. The nominee then waits no longer for silent founders. It must still be first in its own order,
and have met all but one of the nodes that it remembers itself. So who founds is as before, and only one does.

The tests are `test_reinstalled_nodes_do_not_wait_for_a_blank_founder_that_awaits_a_retired_one`, its two neighbours, and `test_blank_founders_do_not_talk_one_into_founding_that_awaits_the_nodes_it_remembers`.

**Options not taken.** The others could pass over a node whose card says that it would not found. But at every first start the first node says so for a moment, and two would found at once. Or they could tell it which nodes are
retired. But a blank node knows of too few others, and would then found while the rest rightly wait for the old voters.

**Cost.** One more field on a card. Both nodes must run 0.4.1.

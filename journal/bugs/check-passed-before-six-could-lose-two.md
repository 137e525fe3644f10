# `status --check` passed before six nodes could do without two

**Found by** a model as tester, once. A new cluster of six was killed just after the check had passed, and stayed closed when it was restarted without two nodes. The guess was a fifth voter that was still a learner.

**Cause.** That guess was not what we found. We joined six nodes, killed them as soon as the check passed with all six listed, and started four. In both of two runs the five voters were complete and had a quorum, and no scan opened. The controller had not yet raised the rule for commit records from one missing node to two, and the check did not look at that rule.
In runs that did not wait for the sixth node to be listed, the check had passed for a cluster of five, with three voters. That is right for five, and it gives the tester's "no quorum".

**Fix.** If every node is sound, `--check` waits up to 10 s for the rule that their number and racks call for, and otherwise fails. It counts the voters again as it waits.

**Test.** `test_six_new_nodes_open_without_two_as_soon_as_the_check_has_passed` and `Problems.SixSoundNodesShouldDoWithoutTwo`.

**Cost.** The check can take some seconds longer just after a cluster has grown. The metrics do not count this problem. The check cannot know of a node that has yet to join, so read how many it lists.

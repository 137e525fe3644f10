# A third copy ended a draft silently

**Found by** a model as tester. A share ran beside a dead node, and `--copies 3` was set. The last share exited with 0, and no scan
appeared.

**Cause.** A draft with fewer nodes than copies was discarded when a share joined it.

**Fix.** It goes on, and gains a node before its commit. See [the rule](../widening-before-the-commit.md). If fewer than two of its nodes
remain in the cluster and a share had ended, the command that discards it fails and says so.

**Test.** `test_a_draft_gains_the_node_that_was_down_when_it_began[copy]`. Seen to fail without the fix.

**Cost.** As for the rule.

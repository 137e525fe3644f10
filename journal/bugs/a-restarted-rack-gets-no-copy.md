# A restarted rack got no copy

**Found by** a model as tester. A rack restarted early in an ingest. At the acknowledgement, with all nodes up, it had none of 1,931
extents.

**Cause.** A dropped node was taken back only when another failed.

**Fix.** The layout is widened before the commit. See [the rule](../widening-before-the-commit.md).

**Test.** `test_a_draft_gains_the_node_that_was_down_when_it_began[rack]`. Seen to fail without the fix.

**Cost.** The ingest waits for the copying that repair did after it.

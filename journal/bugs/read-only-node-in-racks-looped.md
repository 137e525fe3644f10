# With racks, a read-only node had commit records replicated for ever

**Found by** a model acting as a tester. Beside one read-only node, `status` never showed the repair jobs as done. No data was at risk.

**Cause.** Racks take turns in the order of a name's nodes. The planner left read-only nodes out before it worked out that order, and the writer only skipped them
when they refused. The two then chose different nodes, so the planner was never content.

**Fix.** Both leave out the same nodes. The writer still tries a read-only node last, since it may have recovered.

**Test.** `Repair.ComesToRestBesideAReadOnlyNodeInRacks` failed before the fix, with 240 needless writes in 20 s.

**Cost.** None.

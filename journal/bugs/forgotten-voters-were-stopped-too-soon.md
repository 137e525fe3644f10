# `drain --forget` returned while the catalog needed the node

**Found by** a model as tester. It drained two of three voters together, forgot both and stopped them. Every command exited with 0 in under 2 s, and the catalog was then closed, on four nodes and on five with 0.7.1.

**Cause.** Nodes with little data drain sooner than their votes move. Earlier attempts looked for a way to recover afterwards, and [there is none](check-passes-with-a-silent-fourth-voter.md).

**Fix.** The command waits until the running voters that stay are a quorum. If a voter is silent, or 30 s pass, it says that the forgotten nodes must keep running.

**Test.** `test_two_voters_may_be_stopped_as_soon_as_they_are_forgotten`, which fails on 0.7.1.

**Cost.** Two more calls, and a wait where a quorum still needs forgotten nodes: 8 s in two runs.

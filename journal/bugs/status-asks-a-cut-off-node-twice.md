# `status` asked a cut-off node for the second opinion too

**Found by** a model as tester. One of four nodes could call nobody, since its clock was three days behind or its machine could not resolve names. `status` sometimes said that no node was up and that the catalog had no quorum, and advised a reset. The other three were serving.

**Cause.** That node calls itself down too. The client asks the first running node that the report missed, which could be the same one.

**Fix.** The node that made the report comes last.

**Test.** `Status.ShowsTheQuorumThoughTheFirstNodeCannotEvenCallItself`, which failed before.

**Cost.** None.

# `can-stop` overlooked a bad link

**Found by** a model as tester. With the link between two of three voters broken, it called a stop of the third safe in 14 of 36
calls. The stop closed the catalog.

**Cause.** It took one random node's count of running voters.

**Fix.** It asks each voter, and needs one that reaches, and is reached by, a quorum of those that stay. It also refuses while
`status` has found a bad link.

**Test.** `StopCheck.CountsOnlyVotersThatReachOneAnother`. It was not run against the old code, on which the tester's script
fails.

**Cost.** One more round of calls.

# An ingest that may replace was told that its name exists

**Found by** a model as tester. A rival stored the name and removed it at once. The upload was thrown away.

**Cause.** The client found the name free before and after its commit, and took the conflict for one that no rival had caused.

**Fix.** It knows that refusal by its text, which nodes of 0.6.0 send too, and commits again. Each such refusal means that a rival has
committed, so the loop needs no limit.

**Test.** `PassingRival.CostsAnIngestThatMayReplaceOnlyAnotherCommit`. The race of real clients shows the bug only in some runs.

**Cost.** None.

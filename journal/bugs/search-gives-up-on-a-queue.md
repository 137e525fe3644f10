# A search gave up while a healthy node was sending copies

This is the state at 0.4.1. [Busy or far is not dead](../busy-is-not-dead.md) says what became of its open cases and their tests.

**Found by** a model, as tester of [the search](12-repair-hides-reachable-copies.md). At 100 Mbit/s, 5 of 5 boxes and 1 of 4 exports failed as `unavailable` after 1.8 s, though the node with the copies was answering.

**Cause.** A box runs up to 12 jobs. Their searches take no credit and queue on the same node, so a later job heard nothing of its own for 1.5 s.

**Fix.** A job does not give up an extent that a holder lacks while it has a search in the queue of a node that has given some copy in the last 1.5 s.

**What failed.** The first try only restarted the job's wait at each such copy. Between 1.5 and 1.9 s after the request that wait is as short as 100 ms, and 2 of 6 reads still failed.

**Tests.** `Search.WaitsForANodeThatIsSendingOtherJobsTheirCopies` and `Search.FailsInTimeBesideJobsThatFindTheirCopies`.

**Cost.** While other copies arrive over a slow link, a request for an extent that is nowhere fails only when that node has answered it, which can be later than 2 s.

**Still open.** A search that queues behind seconds of ordinary answers, as when a link has just slowed, is still given up. Waiting for it would make the verdict on a lost extent late on every such link.
`Search.WaitsBehindABacklogOfOrdinaryAnswers` is expected to fail.

# A restarted catalog was awaited before anyone had checked it

**Found by** a model as tester of [two](a-first-election-was-waited-out.md) earlier [fixes](a-restart-with-tls-put-off-an-open.md). It ran the promise checker with only the faults that lose or roll back the catalog, restart all nodes or kill half of them, with two clusters on three busy cores. Without TLS, 8 requests failed later than 2 s in 14 faults, the latest after 2.3 s. The run that CI makes reached 1.87 s.

**Cause.** A trace of each turn of the late opens showed four ways.

1. A node told of the quorum that it saw as soon as it had heard a controller. But a new controller is heard before it has compared the catalog with the commit records. The open waited for a slow read, which then said that the catalog was behind.
2. With half of the nodes dead, the nodes answered at once that they could not sync a commit record. The open asked again until its wait for a slow catalog ran out, as it [once did](a-refusal-waited-for-the-catalog-that-gave-it.md) for a catalog that was behind.
3. An open that had lost time in an earlier step got a further second, even after such an answer. This showed only with TLS.
4. With TLS, nodes stop being `shut_out` when they register, but their handshakes go on queueing. The open then waited for the queues again.

**Fix.** A node says that it is `starting` until it has heard that the catalog is proven, and for 30 s at most, since a large catalog serves while it is being compared. It tells of no quorum meanwhile.
A client waits for no queue if every node that it has asked is starting and two are voters, which neither a join nor a restart in turn brings about. Too few nodes for a commit record now ends the wait as a catalog that is behind does, and both take back any added time.

**Test.** These failed without the fix: `SlowCatalog.IsNotAwaitedUntilItHasBeenFoundSound` (5.6 s), `IsNotAwaitedOnceTooFewNodesCanKeepTheCommitRecord`, `ThatIsBehindGivesBackNoTimeThatAnOpenHadLost`,
`Rush.IsWaitedOutUnlessTwoVotersAreStartingAndNoOtherNodeMayServe` and `Rush.OfAFullRestartPutsOffNothingThatWaitsForARead`. `SlowCatalog.IsAwaitedSoonAfterAFullRestartWithoutOneNode` guards the rule's limit.
The same run without TLS then had no late request, and its latest error came after 1.83 s. Two longer runs, which also froze nodes or left some silent, had none either.

**Cost.** In the first seconds after a full restart, an open that a slow catalog would have served after 2 s fails at 1.6 s. `up` waits for that time to pass, if it can within 20 s.

**Still open.** With TLS on those cores, some opens still failed after 2 to 3 s. A client in a rush asks only one node, and one starting node cannot be told from a restart in turn. `Rush.OfAFullRestartIsNotWaitedOutThoughOnlyOneNodeIsAsked` is expected to fail.
We tried asking a second node all the same. Its handshake took a second, during which the open had to wait for it, even where the first node's `shut_out` would have ended the wait. So we took that out again.

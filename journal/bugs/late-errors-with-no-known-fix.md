# Late or needless errors for which we know no fix

**Found by** models as testers, and by us. Each is in the known issues with its test. At first we had only reasons why they must stay. Each has since had an attempt in code, and its own entry has the measurements.

| Error | What passed its test | Why that was not kept |
|---|---|---|
| [A first command 400 ms away hears of frozen holders after 2.6 s](a-far-first-command-hears-late.md) | Giving up at 1.95 s | Healthy holders are `unavailable` from 350 ms away |
| [A healthy cluster is `unavailable` when no new connection opens for 2 s](lost-handshakes-fail-a-healthy-cluster.md) | Hanging up only after a knock is answered | Large healthy clusters are `unavailable` on slow links |
| [An open fails late when a node falls silent in a handshake](a-restart-with-tls-put-off-an-open.md) | Waiting only until its next word is due | 81 of 3,745 opens of a healthy, busy cluster failed |
| [An export cannot fail while a program's own sink blocks](53-a-blocked-export.md) | Nothing that is safe | A write that is left behind outlives what it borrows, and one that is cancelled can abort the program |
| [A reader that sips from a large buffer is cut off](57-slow-reader-closed-as-idle.md) | More time for a larger buffer | Readers who have stopped are no longer closed after 30 s |

Two of our reasons were wrong. The late opens that we had seen during restarts with TLS had another cause than a silent handshake, and that is fixed. Lost handshakes fail a request because the client has hung up, and not because it distrusts old bytes.

This list also had a request that fails just after its gateway is cut off. We had argued that passing it on would delay the news of a whole outage to 3 s. It was fixed in 0.7.2 all the same, so distrust the rest too.

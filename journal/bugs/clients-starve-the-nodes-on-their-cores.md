# Hundreds of clients starve the nodes that share their cores

**Found by** a model as tester, in two forms. With 180 TLS clients and ten nodes on the same few cores, nearly every slice was `unavailable` for 60 s, from a freeze of one node for 3 s.
And 400 clients that began at once in one process got many false `unavailable`. It is still open.

**Cause.** Both forms need the nodes to compete with the clients for a core, thread against thread. A client with a waiting request wakes every 4 ms, and makes its own handshakes.
So the later the nodes answer, the more client threads are ready to run, and the less the nodes get. In one collapse on two cores, all ten node processes had 0.27 of a core and the clients 1.3.
The nodes then really are silent. A prober on a spare core waited over 1 s for 16 of 78 knocks, and 4.8 s for one. Each client gives them up, and its program asks again, which keeps the collapse going.
The freeze is not needed: a run with no fault collapsed too.

## Measurements

Ten deployed nodes of 0.7.1 and 180 Python clients, in four processes, had two cores. The host had a load of 150 to 400 from other work, some of it on those cores.
One node was frozen for 3 s, or two for 5 s. The counts are of requests that began after the thaw, in the 20 to 30 s that were left. Each figure is one run.

| | Slices | `unavailable` |
|---|---|---|
| Nodes and clients in one session | 14, 21, 71, 244 | 176, 109, 58, 137 |
| The nodes on one of the cores, and the clients on the other | 3,879 | 0 |
| Each node in a session of its own | 7,884, 10,720, 10,961, 11,178 | 0 |
| One session, and the clients at niceness 10 | 421 | 9 |

A session matters because this kernel has `sched_autogroup_enabled`, and so shares a core out among sessions before threads. That also shields the nodes from the host's other work, which the second row does not.
`microtome up` starts its processes in sessions of their own. The tester's script started `microtome node` in the clients' session.

400 clients that began at once, on three cores that they shared with the nodes, got 707 slices, 125 `unavailable` and 163 `overloaded`.
They got no error with the nodes in their own sessions, nor in three runs in which the nodes had cores of their own, even with one core for all 400. A first slice then took up to 28 s.

## Tried, and not kept

The tester's guess, and ours, was a storm of redials: while two nodes are out of reach, a waiting client offers each silent node a new handshake every 300 ms.
The storm is real, at about 750 connections a second, but the collapse does not need it. These trials changed only the client, and compare with the first row above.

| | Slices | `unavailable` |
|---|---|---|
| A knock in place of a redial, while the last handshake is unanswered | 4 | 867 |
| No redials | 10 | 1,170 |
| No redials and no knocks | 211 | 712 |
| A tick of 40 ms | 105 | 111 |
| No redials, no knocks, and a tick of 40 ms | 608 | 294 |

Nor does the storm make a lasting outage by itself. We froze all ten nodes for 9 s, on one core of their own, under 240 clients on four others. The clients made 25,000 connections.
Of the requests that began after the thaw, 12,779 got their slices and 4 were `unavailable`, the last after 2.1 s. Another 28 opens waited 30 s for `overloaded`.

**Left to try.** A node that gets no CPU for 2 s sounds like a frozen one, so no rule for giving up can both wait for it and tell of an outage in time. The mend must leave the nodes their share.
Clients in one process could share a network thread and their connections, as a gateway's users do. A waiting client could also sleep until its next deadline, and not tick.
We did not trace the 9 errors at niceness 10. Each named node 0, 1 or 2, which were the clients' seeds, and the prober watched only other nodes.

**Test.** `KnownIssues.NodesThatWaitSecondsForACoreAreNotCalledUnavailable` is expected to fail. It also checks that the client is served again as soon as the nodes run.
`Gather.NodesThatWaitOverASecondForEachTurnOnACoreAreWaitedFor` shows that waits of up to 1.4 s do no harm. The simulator has no scheduler, so these tests impose the waits, and do not show how clients cause them.

**Cost.** None, since nothing changed.

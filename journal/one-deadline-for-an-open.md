# One deadline for an open

## The problem

At least five bugs since 0.6.0 were late verdicts on opens. Each fix had added a case: `hedge` in `src/catalog/directory.cpp` weighed eight deadlines, and the viewer, the gateway's pools and its token check each had a variant of them. The manual needed two paragraphs of exceptions.

## The design

`catalog::Wait` is the one rule, and all four use it. A request has a deadline that is fixed when it starts to wait. After that it is `overloaded` while the cluster is busy, and otherwise `unavailable`. A caller that wants to wait repeats, for 30 s by default. What was several deadlines is now one question, whether the cluster is busy, with four answers that [the protocol](../docs/protocol.md#busy-or-far-is-not-dead) lists.

| Was | Is |
|---|---|
| `shut_out` in a hello, and an excuse that it foretold | Gone. Such a node is also `starting` |
| A full restart needed two starting voters among the nodes asked, but a rush let the client ask only one | A client asks on while all that it has asked are starting. If all that it has asked are, queues excuse nothing |
| A client that had been held up for 500 ms stayed "starved" for the whole request | Time in which it was held up counts twice, within one read |
| `OpenQueueClock` in the gateway moved each open's start | An answer that others queued behind is a sign of life like any other. The C++ client's queue gains it too |
| A waiter gave `unavailable` after 30 s of a busy cluster | It gives `overloaded` |

## What we did not build

The first plan had a node answer every open within 1 s, and the client send it again. A read of the catalog must begin after the request, so a repeat cannot join the read that timed out. A catalog that takes 3 s would then never serve anyone, while its load tripled. A repeat that goes to the end of a gateway's queue starves in the same way. So a repeat keeps its calls and its place, and the node gives its judgement in the hello that is sent beside the call. Nodes of 0.7.2 say the same there, so an upgrade needs no case of its own.

For a caller that repeats, that is still a wait of up to 30 s. Two known issues ended only in this sense: a rush that hides a lost quorum, and a node that falls silent in a handshake. Both now have a verdict in time, `overloaded`, but a repeating caller hears `unavailable` no sooner than before. The guarantees say so. The source is about as long as it was, where we had hoped to lose 400 lines. Most of `attempts.cpp` chooses whom to ask, and not how long to wait.

**A wrong guess.** We first dropped a sighting of the quorum as soon as its node gave an excuse. `Directory.ACommandOutlastsATiedElection` failed, since during a vote nodes both see a quorum and refuse. A sighting now stands for its 1.4 s, and only later ones are ignored.

## Measured

48 nodes with TLS and all clients shared three cores of a machine that was busy with compilers. In `catalog_bench FOLDER rush 40`, 400 new clients each open ten scans. None failed in any run. Cells give the median run, and the range.

| Seconds for a client | 0.7.2 | Now |
|---|---|---|
| Each release's own nodes, three new clusters each, by turns, nine rushes: p50 | 7.0 (5.8 to 12.3) | 7.5 (4.1 to 13.0) |
| The same, p99 | 10.8 (9.4 to 14.3) | 11.6 (7.6 to 19.9) |
| One cluster of 0.7.2, clients by turns, four rushes: p50 | 6.6 (6.3 to 6.8) | 6.1 (5.5 to 7.0) |
| The same, p99 | 10.6 (10.4 to 11.4) | 10.3 (9.6 to 10.9) |

400 `microtome info` processes at once on that cluster are more than three cores can serve in 30 s, with either release. In three runs each, 312, 310 and 328 of 0.7.2's failed, and 344, 283 and 341 of the new ones. Of those, 102, 85 and 127 were told something other than `overloaded`, against 53, 5 and 6.

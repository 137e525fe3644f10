# Hedging against stragglers

We built this twice. The first time it was for the wrong problem.

## The problem

The first run on separate machines (23 nodes, 40 viewers on 10 machines, TLS) had a median of 23 ms and a p99 of 251 ms. The
slow slices came in bursts of a second or two. Each burst hit all the viewers of one client machine, and no extent had moved.

## The wrong guess

We read that as one congested path: a node that trickles is never silent, so it is never left. We built a hedge for it. When
all but one node in 16 had answered, and the rest had taken as long again (30 ms at least), their extents moved to their other
holders and the node was rested, within a ration of one hedge in 300 ms.

| Build | p50 | p99 | p99.9 |
|---|---|---|---|
| No hedge | 23 | 251 | 550 |
| The hedge | 23 | 408 | 628 |
| No hedge, and ingests from a machine of their own | 25 | 125 | 186 |

It did not help, and it broke two simulation tests: on a 1 Mbit/s link with two nodes the slice no longer finished in time, and
a frozen node was handled more slowly. It was never committed.

## The cause

The bursts came at 5.6, 9.5, 13.6, 17.5 and 21.6 s in both runs, each on the next machine down. That is the benchmark's
schedule of arriving scans. It dealt them out among the viewers' machines, and an ingest fills its machine's link. No choice
of replica can help with that. `bench replay --scanners` now keeps them apart.

Looking at *when* the slow slices happened took one minute, and should have come before the design.

## The second time

With 240 nodes, one that is descheduled for 50 ms sets a slice's wait, and is never silent for long enough to be left. So
the hedge came back (89720a1), with three differences from the first:

- It asks the other holders *too*, and the first answer counts. Nothing is moved or rested, so a slow link loses nothing.
- It needs at least 16 nodes, and is rationed to one extent in 64, so it cannot feed an overload.
- It fires when no node has finished for a while (2a4d70e). "All but one in 16" missed a whole rack that lags.

On 240 local nodes that lose one packet in 2,000, 19% of slices were hedged and the p99 was 36 ms, against a median of 17. We have no
run of that without the hedge. On 240 machines 29% were hedged, and most of those took about 30 ms longer than the rest. The hedge fired
10 to 20 ms after the last answer, because it was checked on a 10 ms tick. We left that while the p99 was set by what it cannot cover, and made
the tick 4 ms once nodes had few partners. We did not time that change alone.

| It cannot cover | Answer |
|---|---|
| A node that is always behind | [sparing-a-weak-node.md](sparing-a-weak-node.md) |
| Both holders lagging at once | [partners.md](partners.md) |

A review found that the other holder could refuse as `overloaded`, and so fail a slice whose first ask was still out. That
refusal is now ignored.

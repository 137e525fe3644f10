# The full size, with shared lags

**The question, written before the run.** On 60 machines a slice asks nearly every node, and hosts were far busier than a tenth. On 240, by turns with 0.7.2,
does the p99 halve? Does a dead rack stay under 1% late, and is the start of its repair now quiet? Only the full size has 16 cells and a rack of 20.

**The answer: the p90 fell to 0.56 of 0.7.2's and the p99 to 0.61, so the aim of a half is missed.** A dead rack is far less bad, but not under 1%.

## Method

`benchmarks/machines` ran 240 storage machines of 4 cores in 12 racks, 200 client machines of 3 cores with two viewers each, and one for arriving scans. The scenario was `full --seed 8204` with 2.4 TB, TLS, 4 GB of cache a node and eight modelled disks of 400 MB/s on one virtual disk.
0.7.2 loaded the data, in 229 s: half of the machines had finished at 118 s, and 90% at 170. Nodes and clients then changed their build between runs, except for one node that kept 0.7.2 and so held the format level at 1.

The new build had the shared lag, the new hedges, flat reads, and control work on its own threads. It did not yet have gRPC to etcd, the audit trail or the new opens. No setting was tuned on this seed.
Every delivered slice was checked, and none was wrong. The traffic went through tunnels that use the machines' cores. The runs took about 560 core-hours.

In any second, 8 to 12% of the storage machines lost over 30% of their time, which is the target's tenth. A run is void as an absolute figure if over 16 client machines were starved, and is then marked *.

## The calm peak

The runs are in the order in which they were played, and each scored 20 s. The two runs of a turn leave out the same machines: those that were starved in either.

| Turn | Build | Starved | p50, ms | p90 | p99 | Late, % | With all machines: p99; late | CPU ms | Reads |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.7.2 | 22* | 41 | 83 | 158 | 0.51 | Dropped; 2.1 | 39.4 | 63 |
| | New | 14 | 29 | 47 | 88 | 0.07 | 260; 1.1 | 39.2 | 69 |
| 2 | New | 9 | 30 | 48 | 97 | 0.17 | 194; 1.0 | 38.9 | 69 |
| | 0.7.2 | 16 | 40 | 72 | 112 | 0.14 | 259; 1.2 | 38.6 | 63 |
| 3 | 0.7.2 | 22* | 46 | 88 | 144 | 0.20 | Dropped; 1.8 | 39.6 | 63 |
| | New | 20* | 28 | 42 | 75 | 0.03 | Dropped; 1.6 | 39.3 | 70 |

The p99 was 0.56, 0.87 and 0.52 of 0.7.2's in the same turn, and 0.61 by the medians. A slice asked 81 nodes against 76, and hedged 63 extents against 36.

## Where the time goes

This is the new build's worst run, the second. Times are means in ms from the request.

| | A typical slice | The slowest 1% of those delivered | 0.7.2's typical | Its slowest |
|---|---|---|---|---|
| Planned and sent | 0.5 | 9.7 | 0.4 | 2.7 |
| Half of its nodes have answered | 15 | 50 | 13 | 25 |
| 90% have | 21 | 65 | 19 | 41 |
| The last has | 29 | 122 | 34 | 127 |
| **The long tail** | **9** | **58** | **15** | **86** |
| An ask among the first 90%: waiting for its node's thread; disks; cutting | 0.3; 0.0; 0.2 | 0.3; 0.0; 0.2 | 0.2; 0.0; 0.2 | 0.3; 0.1; 0.2 |
| The same: in the network, or in the client's socket | 13 | 37 | 12 | 21 |
| The client's merging, meanwhile | 4.6 | 7.7 | 3.9 | 4.8 |
| The last ask's longest stage | Network 78%; waiting to be hedged 19% | Network 72%; waiting to be hedged 22% | Network 83%; hedge 10% | Network 45%; hedge 45% |
| Its node's stolen time in that second | 38% | 39% | 45% | 42% |

0.7.2's columns are from an earlier day, with `--seed 7101` and timers patched in. Its p50 was then 34 ms and its p99 105. The median storage machine was 37% busy, and disks were 6% busy.

**The limit is about 20 ms on these machines**, which is when 90% of the nodes have answered. That earlier day, the bare network moved the same bytes from 12 senders in a median of 16 ms. On real links of 10 Gbit/s they take 3.4.
So the median is 1.4 times the limit, and the p99 3.7 to 4.7 times, where the aim is two. Two things stand in the way.

1. **The last node is still a slow one**, since [some stripes have two slow holders](../keeping-away-from-slow-nodes.md#what-stands-in-the-way).
2. **The client's own machine now accounts for half of the slowest slices' wait.** In those, even the first half of the nodes took 50 ms, though the nodes kept each ask for 0.5. A machine that counts as not starved can still lose 15% of its time.
   For machines that lost under 8% in that second and its neighbours, the first run's p99 was 84 and its late share 0.02%.

## A dead rack

Twenty nodes were killed, and were back before a repair began. Each build played once, and both runs are void as absolute figures. Cells are the late share, without starved machines.

| | The first 5 s | The next 10 | `unavailable` |
|---|---|---|---|
| 0.7.2 | 33% | 6.8% | 7 |
| New | 3.7% | 1.3% | 0 |

A second run of the new build left the rack dead, and **was much worse**: 11% were late in the first 5 s, 19% from 15 to 41 s after the kill, and 1.7% afterwards. One node, which lost 60% of its time, ended 78% of the slowest slices in that stretch.
It was the only holder left for some cubes, and its queue had nowhere to go. The lateness began 15 s before the repair, and ended 11 s into it.

## The repair's start

The repair began 30 s after the kill. Its first 3 s had 24, 25 and 15% late, and the 5 s before had 4 to 36%. So this run cannot show whether the start is quiet.
But the controller's node, which with 0.7.2 ended nearly all of the slowest slices at a repair's start, was not among the ten that ended most.

**The "pause" of about 4 s in each move is its slowest taker.** In the 35 moves that took over a second, the medians were 168 ms for surveys, announcing and switching, 377 ms until half of the takers had ended, and 3,576 until the last had.
The first moves took 10 to 16 s, and their last takers were often not the busiest: one had 244 extents, where the busiest had 2,750. So a move waits for a slow machine, and more moves must run at once.

## A cold start

It is no better. In the first three seconds, 36 to 55%, 26 to 46% and 11 to 20% were late. With 0.7.2 those were 25 to 32%, 29 to 46% and 16 to 38%. The first second may be worse, perhaps because a view now begins nothing beside its first slice. The runs with a rack had it the other way round, at 6% against 9.

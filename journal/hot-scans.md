# Letting the whole cluster serve a hot scan

This is the design of 0.5.0. It failed on separate machines, and [its teams and thresholds have changed](crowds-on-busy-hosts.md).

## The problem

With 300 of 400 viewers on one plane, p99 was [2,314 ms on 240 machines](the-full-size.md#the-crowd). Only an extent's holders could cut it, and they share a cell.
A clinical scan lies on about 15 nodes, so its crowd asks them for several times what they can do, however it is steered.

Now [any node cuts a hot version](../docs/protocol.md#crowds) from extents that it borrows. A blob of the phantom is as large as 53 tiles, and such a crowd wants 300 tiles of each extent in every frame. So a loan pays within its first frame.

## The simulator

`build/benchmarks/crowd_sim` runs the production `Gather`, sessions, popularity counts, loans, placement and planner on the benchmark's traces, with 240 nodes and 400 viewers. Caches start cold.
A node's link is one queue of 245 MB/s, which ordinary traffic fills to 46%. An ask costs 80 µs at its two ends, and nodes shake hands with one another, for 3 ms, only once the crowd has come. The crowd jumps every 3 s.
Nobody supersedes, no host steals time, and caches never fill. With no crowd, p50 and p99 are both 14 ms.

A simulated second takes 7 or more of CPU. So every run used `--coarseness` 2 to 4, where one extent of a huge scan stands for 4 to 16. Each figure is one run.

## The designs

Seed 11, coarseness 2. Cells are the crowd's p99 in its first 5 s, its p99 afterwards, and the other viewers' p99, in ms.

| Design | Huge scan | Magnified CT | Huge scan; 10 Gbit/s and two threads a node |
|---|---|---|---|
| Steering alone, as before (`--no-spread`) | 1,513; 1,400; 600 | Over 10 s | 1,138; 796; 479 |
| Both holders fully (6d0793e) | 302; 473; 382 | Over 10 s | 393; 18; 241 |
| Steering, with the crowd's cut at 0.6 of its cost (`--cut-cost`) | Not run | Not run | 91; 16; 56 |
| **Caching nodes** | 133; 82; 45 | 181; 17; 59 | 101; 21; 46 |

In the last column and the first row, "afterwards" is only a quarter of a second, with no jump. Other seeds gave caching nodes 106; 29; 37 on the huge scan, and 109; 28; 45 on the CT.

We kept caching nodes, since nothing else saves the CT. While a crowd lasts, the mean slice asks 194 nodes and not 66, and costs them 38 ms and not 31. Using both holders asks 169, so it saves little of that.

**Cutting queued planes together was not built.** The third row is its best case: the gain of four planes half a voxel apart, given to every slice for nothing. It would do where threads are the limit and the scan is huge.
It sends no fewer bytes, cannot make up a CT's factor of five, and a spread crowd leaves no queue to join.

| p99 in the 5 s after, with no error | Huge scan | CT |
|---|---|---|
| The busiest holder dies | 53 | 28 |
| It freezes | 82 | 78 |
| The busiest caching node dies | Not run | 33 |
| It freezes | 102 | 73 |
| The scan is replaced | 113 | 41 |

With no crowd, a site of 48 nodes uses exactly the same CPU and reads with spreading and without, and the full one borrows nothing.

## What each choice gains

These were short runs of seed 1, with a jump a second after the start. Cells are the p99 of the quarter second after each.

| Change | Start | Jump |
|---|---|---|
| Huge scan, two teams of 120 nodes | 237 | 171 |
| The same with free handshakes | 201 | 169 |
| One team of 240 | 159 | 97 |
| Two teams; a caching node loses no weight for its wait for a loan | 189 | 158 |
| Two teams; a lagging caching node is not hedged | 246 | 171 |
| All three, as kept | 146 | 94 |
| CT, four teams of 60 | 180 | 80 |
| CT, two teams of 120, as kept | 184 | 51 |

A jump costs in proportion to the number of teams, because each borrows the whole plane through the same holders' links.
Hedging mattered only with very few, very large tiles: a whole crowd's hedges then fell on three holders, and p99 stayed over 2 s. Without them it was 258 ms at the start. A caching node that stops answering pings is still hedged.

These were settled by reasoning, and not measured against each other.

| Question | Chosen | Passed over |
|---|---|---|
| What is a crowd? | Many clients that ask for the same extents, sampled by each ask's least hash | Many readers of one version. Scattered viewers would then borrow 53 tiles' worth to use 18 |
| Who decides? | The client puts a threshold in its ask, and the node declines at once | A flag in the answers. Every viewer's first slice would queue at the holders, which on a CT is 0.7 s of work |
| Which node caches? | Hashing with bounded loads, onto an arc of nodes for each holder | Plain hashing is too uneven for 400 extents, and would make each node connect to 80 holders |
| What if the crowd scatters? | A caching node borrows only for a popular ask | A timer alone. Until it ran out, 300 planes would be borrowed |
| What does a holder send? | Its cached extent, coded again, with a new checksum | The stored blob. Each team would cost a read, as bulk work |
| When does a copy go? | After a lease of 10 s, used or not | Ordinary eviction. A copy could then stay for ever in an idle cache |

## On real nodes

`benchmarks/crowd.py` ran 48 TLS nodes, each with a link of 100 Mbit/s, and 60 viewers of 640 × 512. They had 13 cores of a machine whose load was 60 to 115 from other work.
The newer benchmark drops a slice that a later one replaces, so cells are the share of slices dropped or over 200 ms, with p99 in ms where it is finite. No slice was wrong.

| Crowd | Code | First 5 s | Afterwards | The others |
|---|---|---|---|---|
| Magnified, seed 1 | 8ad4ef4 | Median 2,820 ms; 35 `unavailable` in the run | p99 10,764 | p99 1,090 |
| | Without the rule below | 53% | 0.3%, 165 | 13% |
| | As kept | 10% | 0.1%, 128 | 3% |
| Magnified, seed 3 | 8ad4ef4 | 98% | 92%, 9,203 | 76%, 1,375 |
| | As kept | 21% | 1.2%, 216 | 10% |
| A voxel a pixel, seed 2 | 8ad4ef4 | 1.3%, 210 | 99.8%, 1,074 | 28%, 523 |
| | Without the rule below, twice | 9%; 24% | 0.1%, 57; 0.7%, 121 | 1%; 5% |
| | As kept, twice | 20%; 39% | 0.2%, 85; 19% | 4%; 17% |

The worst of the last runs had a p99 of 57 ms before its crowd, against 12 in the other, so its cores were short.

So the collapse is gone, but **on such slow links the start is not timely**, and in seed 2 it is worse than before. A holder declines at once only a crowd that wants about half of a gigabit link from it.
A smaller one is spread once an ask has waited 40 ms, and by then a frame of it is queued ahead of the loans. At first only the mean wait counted, which we had wrongly thought quick enough: the simulator's links were too fast to show it.

With no crowd and no caps, a slice took 4.7, 5.5 and 4.3 ms of CPU at 8ad4ef4, and 5.1, 5.3 and 4.5 with spreading. It asked 20.1, 20.4 and 19.8 nodes, against 19.7, 19.7 and 20.5.
That is too noisy to resolve 3%, and the newer code also had another cache. With a freeze, a kill and a replacement under a crowd on 32 nodes, 7,422 slices had no error and none was wrong; 141 were dropped.

## What is left

- **The other viewers' p99 rises from 14 ms to 37 to 59,** where the aim was a fifth more. Their median stays. The waits come at the crowd's start and its jumps. Evening out what the holders of one cell lend should shorten them.
- **Viewers that have only ever opened the CT** must connect to 105 more nodes. With no viewer connected beforehand and handshakes of 3 ms, the first 5 s have a p99 of 452 ms. With 0.3 ms, no slice took over 200.
- A gateway's viewers that share one token and one thread count as one client, and so as no crowd.

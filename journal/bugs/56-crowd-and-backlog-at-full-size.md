# A crowd, and a backlog that is never shed, at full size (the crowd is open)

**Found** in the project's own records: on 240 machines, a p99 of 2.3 s for 300 viewers on one plane, and 1.1% of slices over 200 ms. Those machines were not available again.

**Not reproduced** on one machine, with viewers of 1280 × 1024 on five cores, at a load that leaves most of the cores idle. Each row is one run, and no slice failed.

| Nodes, viewers | p99 before, ms | With a disk at 20% | With three viewers in four on one plane | Beside a stalled viewer |
|---|---|---|---|---|
| 3, 8 | 11 | 9 | 10 | 8 |
| 24, 6 | 13 | 16 | 9 | |

The caches held nearly everything, so this says little about disks, and nothing about the full size.

**Reproduced in simulation,** by a model. Forty production clients meet 240 nodes with the production placement. Each node is a queue with a tenth of the speed, so the load is that of 400 viewers.
Thirty of them then move to one plane. A node's limit is either its thread, whose load it reports, or its link, of which it knows nothing. The separate machines were 46% busy.
The table gives the p99 in ms of the crowd's first 3 s, for two seeds. Without a crowd it is under 20.

| Usual load | Limited by the thread | By the link | By the link, with a node steered off at 1.5 times the usual wait and not 3 | By the thread, with no steering |
|---|---|---|---|---|
| 20% | 6, 5 | 7, 7 | 7, 7 | 7, 7 |
| 30% | 40, 37 | 499, 529 | 147, 179 | 830, 695 |
| 46% | 633, 622 | **1,483, 1,495** | 1,288, 1,391 | 1,587, 1,493 |

At 46% and over 5 s, eight seeds gave 2.2 to 2.3 s with the link as the limit, and 0.1 to 1.3 s with the thread. The nodes are a model, so the match with the measured 2.3 s may be chance.

**Cause.** A plane's first copies lie on about a quarter of the nodes, and the busiest of those fill up first. Work can move only to second copies in the same cell. A full link does not show in a node's load, so then only the rule of lag steers.

**Why it is open.** The smaller margin above does not mend it, and on separate machines a margin of 2 made a crowd worse. Copies of hot cubes outside their cell would be a new feature.

**Tests.** `Crowd.OnOnePlaneIsSteeredOffItsBusiestNodes` passes. `Crowd.OnOnePlaneOfAHalfBusyClusterKeepsP99UnderASecond` is expected to fail. The 1.1% of slices over 200 ms has no test, since it depends on real machines.

**The backlog.** Two things kept a backlog going after its cause had ended, and both are fixed: [the order of slices](47-newest-slice-first.md) and [moves](47-moves-feed-the-overload.md).
A caller that asks for more than the cluster can give, and supersedes nothing, still waits longer and longer until it has 1,024 slices unfinished. That is by design: each of those slices was asked for.

**Later.** [Caching nodes](../hot-scans.md) mended the crowd in simulation. The expected failure became `HotScan.OnOnePlaneOfAHalfBusyClusterKeepsP99UnderASecond`.

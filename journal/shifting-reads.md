# When reads shift between nodes

## The problem

Viewers suffered in a rack's repair, in growth and in rolling restarts. On 64 machines, 86% of slices were late in the first 5 s of a repair's copying. We blamed cold caches for all of it, which was half wrong.
In that run's records, the kill moved a twelfth of all reads to cold holders and dropped at most 8% of a second's slices. The collapse came 7 s later, with the first copies.

`benchmarks/shifting_reads.py` prints each second's waits, misses, copies and CPU. Below, 20 nodes in five racks have one core a rack, with TLS and files in memory, and 14 viewers keep them about 40% busy.
Other work loaded the machine's other cores. No slice was wrong or failed. A slice is late if it took over 200 ms or was dropped.

## Five causes

| Cause | How we knew | Change |
|---|---|---|
| At a new layout or a planned stop, every client moved its reads in one frame | Growth was calm while it copied, and had waits of 522 ms at the switch. A stopping rack caused up to 11,000 misses in a second | Reads move over 4 s (`ops/handover.h`), or over 1.5 s at a stop. A returning node already got its reads back over 3.6 s |
| Repair's rate was booked after a batch, and no wait exceeded 500 ms | By reading: 15 sources could give 48 MB/s under a limit of 10 | A batch is booked before it is asked for. The rate starts at 2 MB/s a thread, and grows while the node's own processors are under 60% busy and no viewer drops slices |
| All nodes shook hands with all of their sources at once | With the rate fixed, a profile showed the cores full of TLS for a second | Beside viewers, a node meets four new sources a second |
| A batch that waited for credit connected to every node of its version | By reading. With 256 nodes that can be tens of thousands of handshakes, so it is our suspect for the 86%. It was not run at that size | A batch names only its holders |
| A lost voter's replacement starts etcd 2 s into the repair | It took three quarters of one rack's only core for 0.4 s, a third of that to allocate its log in memory | None. That rack had the last copies of some extents, so every viewer waited. A real node has more cores |

The rule is that nothing moves all at once: neither reads, nor copies, nor connections.

## What each change gains

Each row is one run. The figures cover everything after the fault, so the kill's own cold second is in those of repair.

| Case | Code | p99, ms | Late | Worst, ms |
|---|---|---|---|---|
| Growth by a quarter, seed 9102 | 0.6.0 | 194 | 38 of 3,819 | 522 |
| | With the handover | 19 | 0 | 66 |
| Racks restart in turn, seed 9102 | 0.6.0, calm p99 17 | 110 | 3 | 272 |
| | A gradual stop, calm p99 19 | 63 | 0 | 132 |
| A rack is killed and returns, seed 9102 | 0.6.0 | 31 | 0 | 170, at the kill |
| A rack with a voter is repaired, seed 9102 | 0.6.0 | Late | 206 of 3,819 | |
| | The rate alone, two runs | Late | 202 and 91 | |
| The same, seed 9103 | 0.6.0 | Late | 362 of 7,883 | |
| | All changes | Late | 269, nearly all in 2 s that fit etcd's start | |
| A rack without a voter is repaired: 24 nodes in six racks, 16 viewers, seed 9104, with a test suite on the same cores | 0.6.0, calm p99 26 | Late | 238 of 7,688 | |
| | All changes, calm p99 34 | 95 | 0 | 189 |

One more run of repair is void, since another cluster ran on its cores. The price is a slower repair. With seed 9103 it took 30 s where it had taken 13, and with 9104 it was 71% done after 27 s. So extents keep one copy for longer while a cluster is busy.

## Options that were not built

- **Reading ahead at the next holder.** It does the same reads as a gradual move, and a full cache refuses it. It may still pay on hard disks, which were not measured.
- **Keeping the survivor first for good.** It needs no clock, but a cube's second copy is on six nodes, so slices would ask more nodes for ever.
- **A longer stop.** The p99 of a rolling restart is still over three times the calm one, against an aim of 1.5. Its two worst seconds came as a rack's processes started on their one core, while the next rack was leaving.

## A slow link

A move that crawled gave up its place after 16 s, but only to the next move that needed the same link. The controller now remembers such links for 40 s.
While any move waits for its first turn, the others leave out the extents behind those links. In the simulator, a scan behind 96 such moves is repaired within 30 s.

We first let only two moves wait for slow links at any time. The simulated link is slow for each extent and not in total, so 79 of 81 scans were still unrepaired after 50 minutes. Places are no longer left empty.

## Many small scans

`benchmarks/control/repair_rate.py` is the tidied form of the script that gave these figures. One of 15 nodes on ten cores had parts of about 1,580 tiny scans.

| Code | Seconds, with the start and the polling | Scans a second |
|---|---|---|
| 0.6.0 | 17.1 | 92 |
| With the catalog's group commit | 15.9, 16.2 | 99, 97 |

The aim is 300. A scan costs 72 ms of CPU over all processes, so ten cores allow 140. etcd has a quarter of that, so batching commits could not have been enough.
Half is in the nodes' handlers, where the profile shows waking threads for each call and file operation, and listing the folder of segments after each change. Each scan still has its own claim, fill and survey on each taker, a commit record on three nodes and a version record on every holder.
A listing no longer builds each segment's path, which was not timed. One call for many scans is the next step, and was not built.

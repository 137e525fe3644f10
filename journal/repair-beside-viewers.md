# Repair beside viewers

The rate and the slow link's rule have since been [replaced](shifting-reads.md).

## The problem

With 0.5.0 on 240 machines, delivered slices had a p99 of 10 to 17 s during a rack's repair. On 128 nodes of 32 machines no slice took much over a second, but 44% were dropped in the first 5 s of copying.
[The earlier rule](giving-way-to-viewers.md) watched only the taker's processors. It also did little: four fills hid their rests behind each other, and a fill of one chunk never rested.

## Finding the cause

`benchmarks/rack_repair.py` kills one rack of four among 12 nodes, with TLS, 50 MB/s disks, 12 viewers and 3 GB of scans. All processes shared four cores of a machine that other work loaded heavily.
Each row here is one run of that script's first draft, and no slice was wrong or failed. Percentiles are of delivered slices.

| The old rule, with | p99 before and during copying, ms | Dropped |
|---|---|---|
| Every sync slowed to 400 ms | 7; 15 | None |
| No limit but the four cores | 9; 178 | 2% |
| 80 Mbit/s out of each node, over half of it used by viewers | 20; 243 | 23%, and 61% in the worst 2 s |
| 50 Mbit/s, and a buffer of 200 kB | 83; 722 | 25% |

So disks and syncs are not it, and the sources' links are. Each taker kept at least 1 MiB asked for, and measured its round trip afresh behind the others' queue, which made its window grow.
A cell's windows then gather at the busiest source. After a loss that source has the only copy, so a viewer cannot turn elsewhere.

**Waits of 10 s were not reproduced**: the worst was 1.6 s. The network of those 441 machines delays the first packet between two idle peers, by seconds if many start at once, as repair does. That is a suspect, and was not tested.

## Options

| Option, at 80 Mbit/s | p50 and p99, ms | Dropped | Repair, s |
|---|---|---|---|
| The same window, without measuring the round trip | 113; 242 | 29% | 23 |
| One window of 128 KiB at least, that allows 5 ms of queue | 36; 92 | None | Over 31 |
| The same, beyond each peer's least transit (fcfc1b7) | 34; 137 | 2% | Over 41 |

One window for all sources still gathers at the slowest, and leaves the other links idle. So `node/pull_schedule.h` gives each source one batch at a time, of up to 64 extents, sized by the answers' time in the network.
Time at the source's disks does not count, since they have their own priorities, and hard disks would otherwise be read one extent at a time.

The first version sized a batch by the last one alone, and believed the least transit at once. A log of batches showed both faults: the first second's queue of up to 860 ms passed for distance,
and on starved cores the median batch stayed at one extent. Now two batches in a row must be late, and distance is believed by 1 ms a batch. These two were not measured apart.

## Result

0.5.0 and 3c332a0 ran by turns, with files in memory.

| Links | p50, ms | p99, ms | Dropped | Repair, s |
|---|---|---|---|---|
| 120 Mbit/s | 64 to 13 | 164 to 56 | 74 to 0 | 16 to 16 |
| The same, seed 7101 | 51 to 15 | 156 to 125 | 114 to 10 | 21 to 18 |
| 100 Mbit/s and 200 kB, seed 7103 | 23 to 15 | 268 to 137 | 19 to 14 | 27 to 21 |
| No cap, so the cores are full, seed 7102 | 8 to 9 | 100 to **190** | 0 to **24** | 6 to 6 |

The aim of 100 ms was met in one run of four. Without viewers, a node was refilled at 167 to 299 MB/s, against 186 to 202.

On a busy machine all of a node's fills now share one rate. In the last row it was 40 MB/s, which nine nodes on four cores never reach. It is now 10 MB/s for each of the node's threads.

## On separate machines it gave way too far

With 256 nodes on 64 machines, e2e4ed1 was no better than 0.5.0 had been with 128: 41% of slices were dropped in the worst 5 s, and 7 to 22% for the next 30 s. Processors and tunnels were the limit there, and the rate of 40 MB/s was never reached.
The controller also passed over nodes as stragglers, probably because it counted only the first extents of their orders. It now counts those copied ahead too.

That code could shrink a batch to one extent, and then rest for up to 100 ms. Where others' load delays every answer, that is by calculation 7 extents a second from each source, which would explain the length of that repair.
It also leaves extents with one copy for longer. So the rests are gone, and a batch is at least 4 extents. A whole cell's batches then queue for 10 ms at 1 Gbit/s, and for longer on the links above.

0.5.0 and that code (5bf3d50) then ran by turns, with builds on the same cores and a whole test suite on the machine. It shows no clear gain in the tail, and the noise was not told apart from the code.

| Links | p50, ms | p99, ms | Dropped | Repair, s |
|---|---|---|---|---|
| 120 Mbit/s, seed 7201 | 44 to 31 | 201 to **464** | 248 to 36 | 21 to 17 |
| 240 Mbit/s, seed 7204 | 21 to 20 | 188 to **360** | 50 to **106** | 13 to **15** |
| No cap, seed 7202 | 7 to 4 | 161 to 153 | 14 to 0 | 7 to **12** |

## Many small scans

One of 15 nodes on four shared cores held parts of about 2,200 tiny scans. 0.5.0 repaired 36 a second. With these batches, and large folders listed at most every 2 s, it was 42, in one run each.
The cores were full: other work took 38% of them, the nodes 28%, etcd 22%, and the program's other threads and the polling of `status` 11%. With 600 scans in all, the two took 5.9 and 6.2 s.

## A source that crawls

A fill no longer waits for one source before it reads the others. Its reply still counts only the order's first extents, as 0.5.0's controller expects, and the next call skips what the node already holds.
A move that copies under 128 extents in 12 s gives its place to a waiting one, where it used to keep it for 60 s. Ending such a turn with nobody waiting copied up to 15% of extents twice in the simulator.
This was tested only in simulation. If thousands of scans need the slow source, the others still wait for their turns, 16 at a time.

We took back e97f9c4c, which listed a large folder of segments at most every two seconds. It showed no gain of its own, and a review found that a trim could then count a deleted file as a copy.

# Staying useful past capacity

## The problem

[The first pacer](busy-is-not-dead.md) saw only the queues of the nodes' threads, and began at 20 ms, where nothing is late yet. `supersede` dropped any slice that had not begun, even one that would have
been timely. Bulk reads gave way only on the disks, and an operator could see none of it. *Capacity* is the highest open-loop rate whose p99 is under 200 ms. The aim was 90% of it on time at two and three times the load.

## The design

[The protocol](../docs/protocol.md#busy-or-far-is-not-dead) has the rules. These were the choices.

| Question | Chosen | Passed over, and why |
|---|---|---|
| Who drops? | The client, before it asks any node | Nodes: if each of 70 refused 1% of asks, half of all slices would be cut and wasted |
| Which slice? | One that a newer has replaced, and only if the viewer is paced or the slice would be late | A limit on the wait, which would also drop the slice at which a person comes to rest |
| How is a full network seen? | By when the client's bytes arrive (`flow/arrivals.h`) | The node's unsent bytes, not built: a stalled client looks the same |
| How does bulk work give way? | A second queue in the node's loop, and a second congestion window that allows 20 ms | Resting, not built: a job with many threads hides its rests behind each other |

## In simulation

`tests/flow/overload_test.cpp` has 240 nodes with a capacity of 840 slices a second. Each row is one 8 s surge, counted from its start: timely slices a second, and the worst viewer's share of the mean.

| Limit | Rule | Twice capacity | Three times |
|---|---|---|---|
| Threads | Begin resting at 100 ms, and aim at 30 | 858, 0.40 | 831, 0.62 |
| Threads | Begin at 60, and aim at 50 | 894, 0.72 | 865, 0.82 |
| One shared link | The same | 956, 0.83 | 933, 0.83 |
| Nodes' links | The same, with the client's link judged by the latest slice | 143, 0 | 66, 0 |
| Nodes' links | And stalled slices count as running, and a slice that the window splits is judged by one round | 331, 0 | 271, 0 |
| Nodes' links | And the link's best speed is believed for 3 s | 813, 0.64 | 676, 0.41 |
| Nodes' links | And the slowest node counts, not the 95th percentile | 854, 0.84 | 813, 0.79 |

Not hedging unanswered pings while paced changed little by itself: 158 to 162. The final rules, from 2 or 3 s into a surge, give 904 at twice capacity. At three times they give 941 while a node dies, 885 on full nodes' links,
976 on a shared link and 927 after a rush of connections. The worst share is 0.66.

## On real nodes

Six TLS nodes and their viewers shared four cores of a machine with a load of 30 to 65. Each row is one run, of `small` with 1280 × 1024 slices, or 640 × 512 on the link.

| | Capacity | Asked | On time | Worst share | Slowest end | p99 from 2 s after |
|---|---|---|---|---|---|---|
| One link of 400 Mbit/s | 171 | 442 | 176 | 0.69 | 0.4 s | 18 ms |
| The same, and newcomers connect | 171 | 298 | 170 | 0.33 | 1.6 s | 18 ms |
| CPU, ignoring the slowest node; one dies | 730 to 940 | 2,367 | 537 | 0.69 | 3.5 s | 10 ms |
| The same, and newcomers connect; none dies | 730 to 940 | 1,601 | 579 | 0.11 | 8.3 s | 13 ms |
| CPU, counting the slowest node, at a load of about 100 | 730 to 940, measured earlier | 2,334 | 635 | 0.58 | 3.8 s | 17 ms |

In the last row 898 slices a second arrived once the surge had settled, with a median of 120 ms. The slowest that we looked at began in its first second. A limit of four running slices for each view gave 562 on time
and 3.9 s in one noisy run, and was not kept.

No slice was wrong or `unavailable`. Thirty viewers who started cold had a p99 of 9 ms from 2 s on. Beside 26 viewers a training job read 642 MB/s, against 1,262 alone, and their p99 rose from 10 to 25 ms.
The job's own decoding ran on the same four cores, where nothing makes it give way.

## Why a surge's first slices take seconds

We replayed one trace with TLS on four cores of a machine with a load of about 100: `bench generate small --variant surge --viewers 24 --peak-viewers 150 --surge-s 6 --gap-s 3 --size 1280x1024 --cache-mb 256 --seed 41`.

The slowest viewer's own thread had stalled. Slices that it dropped, which needs no node, took 3.2 s to end, and 19 of them ended within about a millisecond. Hedges moved at most 3% of extents.
Samples of `/proc/PID/task/*/wchan` showed about 100 of the 150 merging threads waiting for the process's `mmap_lock`, for the surge's first 4 s. Meanwhile the process grew from 250 to 1,100 MB.
Others were runnable, so a holder of the lock probably waited for a core. The simulator lacks all this: its clients take no time and share nothing.

Each running slice needs an image, and a pacer limits nothing until a late slice has ended. So we guessed that mapping new images was the cause, and tried carving them from one mapping, with a preloaded library.

| 1,701 slices a second asked | On time | Worst share | Slowest end, s | p99 from 2 s after, ms |
|---|---|---|---|---|
| As it is, three runs | 760, 558, 507 | 0.11, 0.20, 0 | 3.5, 4.0, 5.2 | 6, 7, 9 |
| Images from one mapping, by turns with those | 541, 430, 1,138 | 0.41, 0, 0.56 | 2.8, 4.3, 1.4 | 8, 6, 3 |
| As it is, through one gateway | 313 | 0.29 | 1.5 | 12 |

The CPU for a slice swung from 3.3 to 6.3 ms between runs, so that shows no gain, and it was not kept. `mprotect` takes the lock too, probably as the threads' heaps grow. No slice was wrong.
In the first run one was told `unavailable` although every node ran. Through the gateway the median settled at 150 to 210 ms, so half of what arrived was late.

Next, try viewers in separate processes on cores of their own, and a pacer that stops beginning slices once a running one is late.

## Disks: what failed

A moving viewer needs the same extents however few slices it takes, until it skips a whole extent, which is about 18 frames. So a short rest saves no reads. We tried pausing viewers in turn for 1.5 s
("Try pausing viewers in turn when the disks are the limit", in the history). In simulation, at 2.4 times a capacity of about 1,100, that raised timely slices from about 170 to 214 a second, and pauses of 3 s to 302, but recovery then took over 2 s.
On real nodes with 12 MB/s disks it gave 17 against 14 without it, and with larger caches 70 against 85. Some viewer got nothing on time in all four runs. We kept only one slice at a time.

By calculation, 70% of capacity with no starved viewer needs pauses of about 4 s, disks that serve small asks first, and a way to wake paused viewers when the surge ends.

## Wrong guesses

- That a gap between the waits at which resting begins and ends would prevent needless drops. Viewers who had not begun took the others' share.
- That a slice without progress for 300 ms waits for a few bad nodes. Past capacity every slice does, so the limit on running slices did nothing.

## What is left

One attempt on a 32-core machine was cut short by our own time limits, so `tenth` has no surge figures. Nor was the cost below capacity timed against the last release.
Whether full links at the nodes are seen as in the simulation is a question for many machines.

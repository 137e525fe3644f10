# The soak

    python3 benchmarks/soak.py build/bin/microtome DIR --minutes 30 >samples.jsonl

Six nodes and a gateway serve four HTTP viewers while one of three 26 MB scans is replaced every 3 s. One node at a
time is killed, frozen or wiped. Nodes 0 and 3 and the gateway never are, because a restart would hide a leak.
It counts failures and does not check pixels; the `chaos` benchmark does. The current figures are in
[operations.md](../docs/operations.md#over-a-long-run). Every run here was on a 32-vCPU guest that was busy with other work.

## The disks did not look flat

In the first run (f89b682), disk use rose by a third, and descriptors with it. Nearly all of that space is old versions in
their 60 s of grace, so it follows the rate of ingests and the length of outages, and a loaded cluster cannot tell that
from a leak. The script now ends at rest. Every later run came back to within 0.1 MB of its start.

## Nor did the memory

A node's private memory rose by 10 to 12% in the first run, and by 18 to 20% in the second, where its heap in use rose by
1.2 to 1.4 MB. We took that for a leak of about 2 kB a version, and tried each suspect alone and faster. glibc counts a
block in a thread's cache as in use, and a node has 30 to 50 threads, so most trials ran with
`GLIBC_TUNABLES=glibc.malloc.tcache_count=0`. The figures are node 3's heap in use, in MiB.

| Trial | Threads' caches | Early | Middle | End |
|---|---|---|---|---|
| 4,200 small versions and 12,600 slices, sampled at rest after 600, 1,800 and all | On | 4.25 | 4.43 | 4.54 |
| The same | Off | 3.49 | 3.70 | 3.71 |
| 42 losses and returns of a node, 14 of them wiped, at rest after 6, 24 and all | Off | 5.67 | 5.67 | 5.67 |
| The soak for 26 minutes: medians of its first, third and last sixths | Off | 7.3 | 7.8 | 7.8 |

So nothing is left behind by a version, a slice or a repair. What rises is bounded: the threads' caches, pools that start
threads as they need them, and buffers that keep their largest size. The controller's heap took one step of 1.1 MiB in
the third trial, which we did not trace.

Private memory still rose by 5 and 11% in the last trial, with the heap in use flat. The difference is free space that the
allocator holds between trims and in partly used pages. Half an hour does not show where that levels off.

## Flat, with threads that end and heaps that are trimmed

Pool threads now end when idle, the allocator's thresholds are fixed, and each process trims its heap every few seconds. These two runs
had four cores (`taskset`) of a Zen 5 guest, and their folders on its disk. The earlier ones were not pinned, and we did not run the old
code pinned. Figures are medians of each five minutes.

| | Commit | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|---|
| Node 0's private memory, MiB | e72d595 | 30.2 | 30.5 | 29.8 | 30.6 | 30.9 | 31.1 |
| | bdbac50 | 29.2 | 30.2 | 30.6 | 30.6 | 30.9 | 30.4 |
| Node 3's | e72d595 | 28.6 | 28.6 | 28.2 | 28.4 | 28.8 | 29.0 |
| | bdbac50 | 27.9 | 29.1 | 29.2 | 29.1 | 29.5 | 28.8 |
| The gateway's | e72d595 | 9.4 | 9.5 | 9.5 | 9.5 | 9.6 | 9.6 |
| | bdbac50 | 9.4 | 9.5 | 9.5 | 9.6 | 9.6 | 9.6 |
| etcd's | e72d595 | 45.9 | 48.5 | 49.9 | 51.1 | 53.2 | 52.6 |
| | bdbac50 | 45.3 | 49.8 | 48.9 | 51.8 | 53.1 | 52.8 |
| Node 0's disks, MB | e72d595 | 160 | 166 | 173 | 181 | 190 | 199 |
| | bdbac50 | 137 | 137 | 183 | 186 | 165 | 176 |

The first had 101,152 slices and 710 ingests, and none failed. Its disks' medians rose in every sixth, which looked like a leak again.
But single samples swung between 138 and 237 MB, and the six nodes came back from 99.1 to 99.2 MB at rest. Its
database file crept from 1.4 to 1.6 MB, and a file cannot tell a leaked key from a busy stretch. So the script now counts keys, and gives every
figure at rest. The second run ended with 16 keys; a run of six seconds ends with 15.

etcd's private memory is the one figure that still drifts. We guessed that its log in memory, of 5,000 entries, was slowly filling. It is
not that: the soak makes 140 entries a second, so the log is full within a minute. Its `go_memstats_next_gc_bytes`, which follows the live
heap, stayed between 41 and 47 MiB, with 95 to 129 goroutines. So the rise is not in live objects. We did not trace it further.

## etcd's file

etcd's database grows for five minutes at a time, until a compaction: to 14 MB at ten ingests a second, and then no further.

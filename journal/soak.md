# The soak

    python3 benchmarks/soak.py build/bin/microtome DIR --minutes 30 >samples.jsonl

Six nodes and a gateway serve four HTTP viewers while one of three 26 MB scans is replaced every 3 s. One node at a
time is killed, frozen or wiped. Nodes 0 and 3 and the gateway never are, because a restart would hide a leak.
It counts failures and does not check pixels; the `chaos` benchmark does. The current figures are in
[the past runs](runs/control-plane.md#over-a-long-run). Every run here was on a 32-vCPU guest that was busy with other work.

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

## etcd's memory

It was the one figure that still drifted. We guessed that its log in memory, of 5,000 entries, was slowly filling. It is not that: the soak
makes 140 entries a second, so the log is full within a minute. Two longer runs of 1a434d0, with two viewers, also sampled its `/metrics` and
`smaps_rollup`. *Heap* is `heap_sys` less `heap_released`, and *goal* is `next_gc`, about twice what is live. Figures are medians in MiB.

| 39 minutes with no wipes, in sixths | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Private | 43.2 | 50.0 | 50.4 | 53.7 | 53.2 | 53.1 |
| Heap | 45.2 | 45.7 | 46.1 | 47.0 | 46.3 | 46.5 |
| Goal | 44.0 | 44.5 | 44.7 | 44.9 | 45.0 | 45.1 |

| 84 minutes with 84 wipes, in sixths | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Private | 48.6 | 53.2 | 53.5 | 54.6 | 55.4 | 57.4 |
| Heap | 45.7 | 46.6 | 46.7 | 47.7 | 48.4 | 49.3 |
| Goal | 44.5 | 45.0 | 45.3 | 45.7 | 46.0 | 47.0 |

There are two effects.

**The rise of the first half hour is not growth of the heap.** The heap is nearly its full size within a minute, and larger than the private
memory, so much of it has never been touched. Go's runtime holds it to about a tenth above the goal (`runtime/mgcscavenge.go`). By reading, the untouched part is
etcd's queues of 4,096 messages and its buffers of 1 MiB, several for each peer (`rafthttp/peer.go`, `stream.go`). A peer that reconnects gets new
ones, from pages that have been used. The runtime's own tables also took one step of 2 MiB. Huge pages and lazily freed pages were both nil at the start.

**Each replaced member leaves about 40 KiB.** A wiped member comes back under a new id, and etcd 3.4.23 never deletes a peer's metrics. After 50 minutes
it listed 34 ids, in 1,243 of its 2,757 lines. On three nodes with no other load, we wiped one again and again:

| Ids listed | 20 | 36 | 49 | 56 | 63 |
|---|---|---|---|---|---|
| Goal, MiB | 43.4 | 44.0 | 44.5 | 45.0 | 45.0 |

If ids kept coming as in its first 50 minutes, that explains about 1.8 MiB of the 2.5 by which the long run's goal rose. Without wipes it still rose by 0.4 over the last four sixths, ever more slowly; we did
not trace that. We left it all: a cluster that replaced a member every week would gain 2 MiB a year, until that etcd restarts.
`GOMEMLIMIT` would not help, since the heap is level, and would make a large catalog collect without pause.

## etcd's file

etcd's database grows for five minutes at a time, until a compaction: to 14 MB at ten ingests a second, and then no further.

# The soak

    python3 benchmarks/soak.py build/bin/microtome DIR --minutes 30 >samples.jsonl

Six nodes and a gateway serve four HTTP viewers while one of three 26 MB scans is replaced every 3 s. One node at a
time is killed, frozen or wiped. Nodes 0 and 3 and the gateway never are, because a restart would hide a leak.
It counts failures and does not check pixels; the `chaos` benchmark does. The current figures are in
[operations.md](../docs/operations.md#over-a-long-run). Every run here was on a 32-core guest that was busy with other work.

## The disks did not look flat

In the first run (f89b682), disk use rose by a third, and descriptors with it. Nearly all of that space is old versions in
their 60 s of grace, so it follows the rate of ingests and the length of outages, and a loaded cluster cannot tell that
from a leak. The script now ends at rest. Both later runs then came back to within 0.1 MB of their start.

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

etcd's database grows for five minutes at a time, until a compaction: to 14 MB at ten ingests a second, and then no further.

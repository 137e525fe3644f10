# Reading in flat batches, and joining neighbours

## The problem

Each read of an extent had its own operation, two callbacks and three tree or hash nodes, and one disk operation. A skeleton without those took
0.78 of a slice's CPU, though it also lacked the client's tokens. And an export from modelled hard disks got 2% of their bandwidth, since every 34 kB cost a seek.

## Where a read's time goes

Four one-thread nodes with TLS read a 2 GB scan from ext4, on four busy vCPUs of a Zen 5 guest. Each column is one profile of 8 s. The first run dropped some slices and the
machine's load varied, so each cell is given for 100 ms of cutting in the same profile. A read then took about 40 µs in 0.7.2.

| Stage | 0.7.2 | Now, two runs | Floor for a read, in µs | 0.7.2, in µs |
|---|---|---|---|---|
| Allocation, for all purposes | 3.8 | 1.9, 2.1 | 0 | 2.7 |
| Bookkeeping in the store and the reader | 6.6 | 5.9, 7.0 | 1 | 4.8 |
| The cache, with its look-ups | 6.6 | 5.7, 5.7 | 0.5 | 4.8 |
| The checksum | 3.0 | 2.5, 3.3 | 2, to fetch 30 kB from memory | 2.2 |
| Decoding and packing | 10.8 | 9.5, 11.1 | 7.5, at the decoder's 8.5 GB/s | 7.8 |
| Submitting and collecting, in the kernel | 12.5 | 12.0, 15.1 | 5.8, as a bare ring with 32 at once | 9.1 |
| Waking up | 10.3 | 6.6, 7.1 | | |

The first three floors are estimates. So the floor is about 17 µs, and most of what is above it is the kernel's, or misses of the CPU's cache in code that runs
after a sleep. We had expected the bookkeeping to fall with the allocations, and it did not.

## The batch

The store takes a version and a list of extents, which is what a node will have once it lists a cube's extents itself.

| Change | Gain by itself |
|---|---|
| One array of operations and one callback for a batch. The queues link the operations, and a port reuses its transfers | Allocation halved: 1.8 for each 100 of cutting |
| The cache keeps one record of who asked, and publishes a group under one lock | 0.9 for each 100 |
| A read-ahead goes to the disks with the next turn's reads, and not before them | Not separated from the next. Together, wake-ups fell by 3 for each 100, of which some may be the first run's overload |
| Touching reads are joined, up to 128 KiB | 8 to 13% fewer operations for slices, and 35 to 45% fewer for an export |

The first two are read off the profile's stages, and not from builds with one change each. Each extent still takes the cache's lock once, since its size is known only
when it has been decoded. `hurry` now searches the queued reads once for an ask, which spared a hash node for each read-ahead.

A quiet 32-vCPU guest ran `archive --seed 8211 --nodes 8 --viewers 6 --seconds 17 --scans-gb 11` with TLS, on ext4, without ingests. The candidate was dbc9d368 with only these changes.

| | dbc9d368 | With these changes |
|---|---|---|
| The nodes' CPU ms a slice | 46.2, 46.0, 54.9 | 46.9, 44.3, 43.6 |
| Disk operations a slice | 438, 423, 493 | 382, 408, 379 |
| Slices dropped, of 1,458 | 14, 2, 47 | 42, 0, 6 |

The host held up the third run of dbc9d368. **The gain is about 4%, and the ranges overlap.** So the skeleton's 0.78 was mostly not the node's reads. What is left to try is
larger: cubes in place of tokens, bricks on disk, and a cheaper choice of what to evict, which is 1.6 µs a read.

## Joining

When a disk is ready, the scheduler takes the next read, and with it those of the same client and priority that lie near it in the same file. Joining then, and not when a batch is planned,
also joins reads of different asks, and makes nothing wait. It needs no new format, and works on old data.

| Disk | Longest run | Longest gap |
|---|---|---|
| Any | 128 KiB, as a write | None |
| One that takes over 2 ms for each read, and is no slower than its neighbours | 1 MiB | 512 KiB |

- Reading a gap on flash would waste a third of its bandwidth or more. If a wide run takes three times as long as a seek would explain, the disk is bound by its bytes, and gets none for a minute.
- By its bytes, a wide run would count as 24 reads. The disk would then seem 14 times as fast as one that serves slices, and that one would be called slow. So it counts as one read, and one more for each MiB.
- If a joined read fails, each part is read alone, so a bad block costs no neighbour. A flawed segment is not joined, nor is any read on a disk where a sector has hung a read. Such a sector can hang its disk once more than before.

`benchmarks/hard_disks.py` exports 512 × 512 × 400 from six modelled hard disks. Its share counts only the bytes that are needed.

| Step | Seconds | Reads | Share of the bandwidth |
|---|---|---|---|
| 0.7.2's reads | 5.45 | 3,757 | 1.9% |
| Joining, with gaps of 256 KiB | 2.34 | 1,391 | 4.5% |
| And 256 blobs in a session's queue, not 32 | 1.09 | 556 | 9.6% |
| Gaps of 512 KiB, and 128 blobs, so that eight sessions fit a node's limit | 1.17 | 535 | 9.0% |

Each row is one run on a busy machine, and the last two cannot be told apart. With the last, twenty patches of 64³ took 1.04 s against 2.12, a cold oblique slice 0.39 against 0.81,
an axial one 0.12 against 0.38, and a MIP 1.33 against 4.50. On modelled flash the times did not change.

On the quiet guest the export took 5.6, 5.7 and 5.6 s, and now 1.2, 1.2 and 1.1. The disks stream at 23 to 25% of their bandwidth, but over half of that is gaps. **The aim of 40% is missed.**
A megabyte for each seek gives 41% only if every run is full and has no gap. Three things stand in the way:

1. A file mixes first and second copies, and an export reads only the first.
2. An ingest's threads deliver rows out of order, over two or three layers of extents.
3. The client's window holds 384 blobs, which is 2 MB for each of six disks.

The first two need a writer that knows which copies are first, and sorts some megabytes for each disk. That needs no new format, since an index lists its records in any order. It was not built.
Nor do neighbouring extents share a disk yet. A layout names a lost disk's extents by the rule that deals them, so another rule needs a new format level. It would help patches most, and an export little.
Both were [built later](laying-out-for-long-reads.md).

## Heavy readers

A slab's reads had a viewer's priority, and went through its cache. In a trial, 257e4292, a node runs a slice of over four peak slices' samples as background work: its reads are bulk work, it evicts no viewer's recent
extents, and its turns yield. The node decides, so old clients are covered too. A count of extents would not do, since a slab of 100 planes can touch fewer than a peak slice.
The price is that a slow disk does not pass such a request's reads to the other copy. Curved reformats are not classed yet.

A 1024² viewer ran beside one other client, on two one-thread nodes with six disks of 100 MB/s each. All shared four vCPUs of a busy machine. Cells are the p99 of 120 slices in ms, in three turns.

| | Before | The trial |
|---|---|---|
| Alone | 10, 8, 5 | 7, 9, 63 |
| Beside slabs of 100 voxels | 11, 13, 8 | 10, 19, 361 |
| Beside a whole-volume MIP | 22, 19, 15 | 9, 12, 124 |

The third turn of the new build met a burst of compiling on the same cores. An earlier turn gave 26, 47 and 48 before, and 14, 21 and 14 with the change. So a MIP, which raised the p99 by 1.8 to 3 times, raises it by 1.0 to 1.3 in the calm turns.
**For thick slabs no gain was shown, and the aim of 20% is not shown for either.** With 120 slices on shared cores, the noise is as large as that aim.

So that trial was not kept. The build that timed the reads alone is a5011de0.

**The client now marks a slab of over sixteen peak slices' samples as background work.** A node that decided alone would leave the client hedging those asks, and reporting their waits as lag. The higher bound keeps ordinary slabs in the cache.
`benchmarks/heavy_readers.py` gave the heavy reader enough data to matter, which the first trial lacked. [The manual](../docs/performance.md#beside-heavy-readers) has the figures: the viewer's p99 fell about twelvefold.
The price is that the slabs themselves came at 3.4 a second and not 5.5, and that a slow disk does not pass their reads to the other copy. Slabs just under the bound, and curved reformats, still compete with viewers.

# A smaller sheet

This continues [cycles-a-slice.md](cycles-a-slice.md). The aim was a warm slice at 0.85 times bd74e83's CPU. **It now takes 0.94 times, so the aim is still missed.** No byte on the wire or on disk changed.

## The problem

In live nodes, unpacking was 13 to 15% of all CPU. A third of it waited for bricks that had been prefetched twice, and another third was at its stores. We counted about 45 KB that a tile touches, of which 24 are the sheet.
The first-level cache has 32 or 48 KB, which a sibling thread shares.

## Method

The machine was a 32-vCPU Zen 5 guest with a load of 30 to 460. Runs by turns differed by up to a factor of two. So all variants of `kernel_bench` ran **at once on one core**, where the scheduler gives each the same host, and counted their threads' CPU.
The merge, which no variant touched, then mostly agreed within 2%. AVX2 was forced on the same processor: no Zen 3 was at hand.

## The design

A lane of the sheet is four voxels wide, and one began at every second x. A sample needs only two neighbours, so a lane can begin at every third. A brick still makes two stores for each layer, but 11 lanes take the place of 16.
It costs a shuffle more for each vector of a brick, and a division by three in the kernel.

## Each variant

Cells are changes in the cut of a peak slice. The patches are in 9e784379, under the names given.

| Variant | AVX-512 | AVX2 |
|---|---|---|
| **Lanes at every third x** | −3 to −7% | −4 to −5% |
| **Loading each extent's ends in one short loop as a batch begins** (`lod`) | −1 to −3% | −2 to −6%; 0 to −1% on top of the lanes |
| Padding a layer by 3 or 25 lines, and not 1 | No gain | No gain |
| That loop with prefetches (`tig`); with only one end (`tlb`) | 0 to −2%; +4% | Disturbed; +7% |
| Touching the ends six tiles ahead instead (`str`) | +8 to +16% | +2% |
| Touching a third line (`thr`); every page, two tiles ahead (`lin`); every eighth line first (`ldp`) | 0; +1 to +3%; 0 | 0; −2%; 0 |
| Not repeating the prefetches (`rep`); repeating them before the coding (`rp2`) | +8%; 0 to −2% | +7%; 0 |
| Prefetching 12 bricks ahead while unpacking (`pfw`) | −1 to −2%, but +2 to +3% on top of the kept two | +1% |
| Listing pixels (`lst`), or also coding the last tile (`enc`), before unpacking | 0 | +1 to +3% |
| The kernel's stages as two loops, over 256 pixels (`two`) or a tile (`big`) | 0 to +2% | +2 to +4% |
| Offsets in 16 bits (`w16`) | +6% | +8% |
| The scalar code compiled for x86-64-v3 | 0 | 0 |
| A bound, with wrong pixels: no voxel stored twice (`hal`) | −8 to −9% | −6% |

The two kept changes together gave −3 to −8%. Where memory matters less they gain little or nothing: enlarged slices, slabs, reformats and `float32` moved by −3 to +4%.

## In a cluster

`tenth --nodes 8 --seed 8317 --viewers 3 --seconds 13 --ingest-mb-per-s 0 --scans-gb 11.3` ran with TLS, disks in memory, and one thread and 800 MB of cache a node. A cluster of each build played it at the same moment, on the same five cores.
A slice made 69 to 110 reads. None was wrong, and none was late or dropped after the warm-up.

| CPU ms a slice | bd74e83 | Now | Ratio |
|---|---|---|---|
| AVX-512 | 23.7, 28.7, 26.5 | 22.9, 26.0, 25.0 | 0.97, 0.91, 0.94 |
| AVX2 kernels | 28.5, 27.7, 35.6 | 26.9, 27.1, 32.7 | 0.94, 0.98, 0.92 |

The nodes took 0.88 to 0.95 times, and the client 1.00 to 1.07. Six more pairs, with 100 MB a node, gave 0.79 to 0.97. They are void as a measure of `archive`: a slice made over 1,000 reads, other work took the cores, and both builds fell behind.

## Each stage

CPU ms a slice, from one profile of that trace with AVX-512. The floors are estimates for a whole core with warm caches, at 90 reads.

| Stage | Now | Floor |
|---|---|---|
| Interpolation | 4.7 | 1.9 |
| Unpacking bricks | 3.6 | 1.6 |
| Listing and fetching bricks | 2.1 | 0.3 |
| Solving rows, both ends | 2.0 | 0.7 |
| Coding tiles | 1.0 | 0.4 |
| Decoding and pasting tiles | 1.9 | 1.0 |
| Checking, decoding and packing blobs | 0.8 | 0.2 |
| The cache | 0.7 | 0.1 |
| Plans, asks and credit | 2.0 | 0.6 |
| Reads' bookkeeping, and allocation | 1.1 | 0.1 |
| TLS | 1.3 | 0.5 |
| The kernel | 5.0 | 1.9 |
| Copies, the benchmark's checks and the rest | 2.3 | |
| All | 28.4 | 9.3 |

The floors leave out the 4.3 ms that one core needs to fetch the bricks, as if all of it could overlap. The aim needs 2.7 ms more. That is a fifth of the whole cut, in which no other variant found more than 2%, or all of the plans, asks and look-ups.

## Many nodes

With 240 nodes of 8 disks on five cores, an idle node took about 6 ms of CPU a second. About a quarter was its first scrub, a quarter checking its disks, and the rest tokens, gossip and the catalog. That is 5 ms a slice with 20 viewers, and 0.2 with 400.
So part of the 1.40 between 240 nodes and 24 comes from giving them the same few viewers. The ratio was not measured again. The cost of an ask showed no peak: outside the cut and TLS, no function had 2% of that profile.

A new client's first slice there took 0.61, 0.64, 0.40, 0.29 and 0.27 s as a whole command, on the cores that the nodes shared. Over 60% of its CPU was in or beside OpenSSL's big numbers, which is the P-384 that this host's policy asks for.

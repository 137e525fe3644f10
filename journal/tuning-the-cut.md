# Tuning the cut in live nodes

## The problem

The target was half of 0.7.2's CPU for a slice, and at least 0.70 in `archive` and 0.65 warm. [Sixty machines](runs/cubes-on-sixty-machines.md) gave 0.82, and [a machine without AVX-512](runs/cubes-on-one-machine.md) gave no gain.
In a profile of live nodes on a Zen 5, folding bricks took a fifth of a node, or five times its floor. It waited for lines that had been prefetched.

## Method

Eight nodes of one thread, with TLS and real files, shared five vCPUs of a busy Zen 5 guest with six viewers of 1600 × 1320, on one scan of 3.6 GB. The guest has no hardware counters, and two runs of one build differ by up to a quarter.
So the variants were built into one program. A live node chose one for each piece at random, or all nodes changed every 200 ms, and each piece's CPU time was logged. A variant had about 3,000 pieces a run, and two that were alike agreed within 1%.
The trial's commits begin with "Trial: variants of the kernels' fetching".

## The ring kernel

Cells are the time to cut and code a piece, over that with the row's baseline. Each figure is one run.

| Change | Baseline | Ratio | Kept |
|---|---|---|---|
| **Prefetching into the first-level cache** | The second | 0.86, 0.83, 0.80, 0.79, 0.73; and 0.63 and 0.65 in two runs where few pieces used the second | From Zen 5 on |
| That, not repeated | The second | 0.88 | |
| Into the second, and 64 lines later into the first | The second | 0.87, and 1.05 of the first's time in another run | |
| No prefetching | The second | 1.66 | |
| Non-temporal; repeated | The first | 1.15; 1.08 | |
| **Narrow and wide bricks in lists and loops of their own** | The first | 0.96, 0.95, 0.96, 0.96 | Yes |
| The same | The second | 0.92, 0.92 | Yes |
| Queueing a footprint's lines as soon as they are listed, and not a turn later | Those two | 1.02 | |
| Two or four extents ahead for eight; other paces; prefetching while folding; lines in rising order | The first, or those two | 0.99 to 1.01 | |
| Not touching the extents' pages first; prefetching in its place | The first | 1.05; 1.00 | |
| Prefetching the canvas before sampling, or before straightening | Those two | 0.99 | |
| Bands of 20 or 64 rows; a frame's shifts without divisions | Those two | 1.00 | |
| Patches of at most 330 pixels across | The first | 1.03 | |
| A bound, with wrong pixels: every extent is the same one | The first | 0.90 | |

A fold used to need its bricks in rising order, so that the highest voxel below a ceiling won each place. It now keeps only the voxels between a floor and the ceiling. Those never compete, so any order will do, and a narrow brick takes 19 instructions for 26.
We had no Zen 4 or Intel processor to try. They keep the prefetches that they had.

## The cache

Choosing where a new extent goes took 2.8% of a node that read 140 extents a slice. Its loop over 128 slots now has no branch, divides in vectors, and prefetches the next window.
It fell from 0.51 of the time of decoding and packing to 0.36, which is under 1% of the node. It chooses as before.

## Without AVX-512

There a node cuts tiles, and pastes them into a canvas for the coder. The paste took 7% of a node. These ran on the Zen 5 with the AVX2 kernels forced, so a processor that has only AVX2 may differ.
The trial's commit is "Trial: ways to put tiles in a piece's canvas without AVX-512".

| Change | Ratio | Kept |
|---|---|---|
| **Prefetching a tile's rows of the canvas just before it is sampled** | 0.95, and 0.99 in an earlier run | Yes |
| The same before its bricks are unpacked; after it is sampled | 0.96 and 0.99; 1.00 | |
| A paste without branches, which puts back what it overran | 1.00, 0.99; and 0.99 of the kept change's | |
| A bound, with wrong pixels: a paste that just overruns | 0.98 | |
| Keeping tiles end to end, and pasting a band at a time from left to right, so that overruns do no harm | 1.09, 1.10, 1.20 | |
| A counting sort of the tiles by depth; of 32 at a time; no sort | 0.99; 0.99; 1.12 | |
| Not repeating the prefetches of bricks | 1.01 | |
| A bound, with wrong pixels: every extent is the same one | 0.93 | |

We had blamed the paste's mispredicted branches, and were wrong: it waits for the canvas's lines. We also expected bands, which stay in the first-level cache, to save two thirds of it. They only added a pass over cold memory.
With AVX-512, this way of cutting takes 1.18 of the ring kernel's time.

## The whole slice

**The targets are missed. On this machine a slice costs about what it did in 0.7.2.** The changes above took a tenth off the nodes with AVX-512, and nothing that we could measure with AVX2.
Cells are CPU ms a slice, of the nodes and then the client. *Before* is 1cf13a40, and *after* is e23f4b76. No slice was wrong, and the bytes did not change.

In the first table the three clusters ran at the same time on the same five vCPUs, so that they met the same noise. Twelve viewers of 1280 × 1024 had one scan of 1.25 GB, and nearly all was cached.
The cores were nearly full. Each row is one round. We leave out three rounds in which the later build's client missed its start, and a first try with too few viewers, where *after* took 1.03 and 1.04 of 0.7.2's CPU.

| | 0.7.2 | Before | After | After over 0.7.2 |
|---|---|---|---|---|
| AVX-512, caches of 300 MB | 5.84 + 2.21 | 6.68 + 2.02 | 6.07 + 2.02 | 1.00 |
| | 6.08 + 2.21 | Missed its start | 6.38 + 2.10 | 1.02 |
| AVX-512, caches of 70 MB | 6.61 + 2.60 | 8.55 + 2.67 | 7.31 + 2.47 | 1.06 |
| | 6.24 + 2.31 | 6.91 + 2.07 | 6.29 + 2.05 | 0.98 |
| | 5.89 + 2.16 | 6.71 + 1.96 | 6.17 + 1.98 | 1.01 |
| AVX2 | 6.95 + 2.65 | 7.83 + 2.49 | 7.83 + 2.47 | 1.07 |

Of 1,211 slices, 0.7.2 dropped 0 to 43 and *after* 40 to 97. In the one round that we looked into, all were in the first 3 s, when 36 clients connected at once. We did not trace the difference.

In the second they took turns on the site of the method, while the machine's load was 80 to 280. We stopped in the second turn, since the noise hid everything.

| | 0.7.2 | Before | After |
|---|---|---|---|
| Warm | 10.1 + 3.3; 8.8 + 3.0 | 9.5 + 2.4; 11.3 + 2.3 | 9.7 + 2.7; 10.3 + 2.5 |
| 130 to 200 reads a slice | 17.7 + 4.4; 16.4 + 3.7 | 18.5 + 3.9; 17.2 + 3.0 | 17.7 + 4.2 |
| Warm, AVX2 | 11.6 + 3.8; 12.1 + 4.0 | 11.4 + 2.7 | 11.7 + 2.9 |

These slices are smaller than a peak one, and ask 8 nodes where a large cluster's ask 50 or more. So they have less of what cubes save.

## Where the CPU goes now

Per cent of the nodes' time, on the site of the method, from one profile each. The client adds a fifth to a quarter.

| | Warm | 181 reads a slice | Warm, AVX2 |
|---|---|---|---|
| Sampling, with its prefetches | 19 | 12 | 22 |
| Folding and transposing bricks, or unpacking them | 13 | 9 | 16 |
| Listing extents, bricks, rows and strokes | 16 | 11 | 18 |
| Straightening or pasting, and coding | 11 | 7 | 14 |
| Checking, decoding and packing blobs | 1 | 13 | 2 |
| The cache's directory | 3 | 6 | 2 |
| The cipher | 4 | 2 | 3 |
| Allocation and copies | 2 | 2 | 1 |
| Linux: sends, wake-ups and reads | 13 | 20 | 8 |
| The rest of the serving threads | 9 | 12 | 8 |
| Other threads, which do not grow with the slices | 9 | 6 | 6 |

Of the warm client's time, decoding and pasting are 27%, Linux 24, the benchmark's checksum 9, the cipher 8, finding rows and extents 7, and allocation and copies 6.

**What stands in the way is that no stage is large, and the cut is no longer waiting for memory.** The cut is three fifths of a warm node. With every extent in the CPU's cache it would be only a tenth quicker, so what is left is instructions on half of a core.
On a Zen 5, `kernel_bench` now cuts a peak slice's pieces in 0.83 to 0.84 of the tiles' time, from 0.93 to 0.96. Axial planes, noise, `float32` and images of 512² still take 1.0 to 1.16.
For 0.65 of 0.7.2's CPU, the cut would have to lose about three quarters of its time. That needs less work for each pixel: a form in memory that needs no folding, or not cutting again what a viewer's last plane shared.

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

# The ring kernel

The kernel of tiles makes two loads for each pixel, from bricks that it has first spread over a sheet. Those two stages were two thirds of a cut, and [tuning them was spent](cycles-a-slice.md).
A probe showed that with AVX-512 a permute can fetch one corner of 32 pixels, and took 0.63 to 0.83 of the time on a Zen 5. `ring_frame.h` has the idea. This is its form in the product, for [pieces](pieces.md), which has the times. It takes 0.61 to 0.68 of the tiles' time from memory, but 0.76 to 0.87 from the CPU's cache, where the probe took 0.63 on its Zen 5.

## What differs from the probe

- It takes every voxel type. Nearest is the same blend with whole weights. A float's blend is not symmetric, so its corners are swapped back into order first, which costs 32 instructions.
  Before that, `float32` pieces used the kernel of tiles, and their cut took 1.2 times the tiles'. It now takes about 0.8.
- A steep plane has a ring of eight, so a corner is in one of four registers. A permute that leaves its index in the lanes that it skips can feed the next, so two instructions do it, and not three.
- Clamping at the rim and blending voxels that differ by 2¹⁵ are separate forms. Nearly every column of a small scan is on the rim, and few are so wide.
- A line may slope by two rows a column, so every orientation of one-voxel pixels has a frame.
- The transposition is in place, which halves the ring's share of the first-level cache.
- Any box of cells can be cut. The kernel does not test which extent of a column owns a pixel: the coder reads only the box's pixels.

## The roofline

A Zen 4 does two 512-bit operations a cycle, and one such store in two. For a peak slice at about 3.2 GHz, by counting instructions:

| Stage | Count | Cycles each | Floor, ms | Measured from the CPU's cache, of 11.8 ms |
|---|---|---|---|---|
| Sampling | 220,000 vectors, with 74% of lanes used | 31; about 40 if steep | 2.3 | 4.4 |
| Folding bricks | 1.05 million | 5 | 1.6 | 2.7 |
| Transposing | 140,000 × 8 registers | 16 | 0.7 | 0.8 |
| Straightening, subtracting and coding | 165,000 vectors | 15 | 0.8 | 2.0 |
| Listing bricks and strokes | 8,300 extents | | 0.5 | 1.9 |
| All | | | 5.9 | 11.8 |

The vCPUs are halves of cores on a busy host, so twice the floor is about what they can give.

**From memory, the bricks bound it.** A slice reads about 80 MB in scattered lines. A build that skipped transposing and sampling still took 0.63 and 0.67 of the tiles' time, where the whole kernel took 0.75 and 0.80.
Going further needs fewer lines, and so a smaller form in memory.

## Fetching

Variants were loaded as libraries into one process, and took turns on each plane. Separate runs had differed by 4%, which hid most of these. Cells are the cut from memory over the tiles'.

| Variant | Ratio |
|---|---|
| Into the first-level cache, as suited a Zen 5; non-temporal | 1.03 to 1.06; 1.07 to 1.14 (separate runs) |
| Into the second, four extents ahead; eight | 0.82 to 0.86; 0.81 (separate runs) |
| Eight ahead, with a line for each four bricks folded | 0.80, 0.87 |
| Only while sampling and transposing | 0.79, 0.84 |
| That, and again into the first-level cache while folding | 0.78, 0.83 |
| That, with each column's lines asked for again before it is folded | 0.76, 0.80 |
| **That, with each line asked for again 64 lines later** | **0.75, 0.80** |

In a later, quieter run the chosen variant gave 0.70 and 0.72. Without first touching every extent's page it gave 0.73 and 0.75.
Fetching the canvas ahead of the sampler or of the straightening gained under 2%, and was dropped.

**That was a Zen 4. On a Zen 5 the same choice lost all that the ring gains**, and its pieces took 0.93 to 1.8 of the tiles' time. That processor drops many prefetches into the second-level cache,
as [the tiles' kernel had found](cycles-a-slice.md#each-change). So the kernel asks the processor for its family, and from Zen 5 on it fetches into the first. [Tuning the cut](tuning-the-cut.md) has the trials.

## Counted, and not built

- A line of a column is often 33 to 40 pixels, and takes two vectors. Sharing one vector between two lines' leftovers would save 9% of sampling, and letting lines run down the image 12%. Either is under 5% of the cut.
- **AVX2 can take nothing from the ring.** Its only permute across a register picks from 8 doublewords. Two corners of 8 pixels would take four permutes and three blends, so all eight take 28 instructions, where loading them takes about 22.
  It also has no masked store of words to fold with.

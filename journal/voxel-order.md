# The order of voxels in memory

Extents were in this order up to commit c6fdf5a. [bricks.md](bricks.md) tells what replaced it, and why.

## The problem

A peak slice reads a thin sheet from each of 8,300 extents, and none of them is in the CPU's cache. An early probe took
2.7 ns a pixel from cache and 5.7 to 18 from RAM, so the count of cache lines touched comes first.

## What memory alone allows

A loop that only prefetched the lines that random planes touch, in an 8 GB pool of huge pages, on the 32-core EPYC guest:

| Voxels in a line | Lines a pixel | ns a pixel, 1 thread | ns a pixel, each of 32 threads (median) |
|---|---|---|---|
| 32 × 1 × 1, plain rows | 0.62 | 1.6 to 2.2 | 4.3 to 4.4 |
| 8 × 2 × 2 | 0.25 | 0.9 to 1.0 | 1.9 to 2.0 |
| 4 × 4 × 2 | 0.22 | 0.9 | 1.7 |
| 4 × 4 × 4 in two lines | 0.25 | 1.0 to 1.1 | 1.7 to 2.0 |

Each range covers fetching in address order and in order of depth, which made no steady difference. Plain rows cannot
reach 4 ns with all cores busy, whatever the kernel does. No order reaches much under 2.

## The choice: 8 × 2 × 2, with y and z innermost

4 × 4 × 2 touches 13% fewer lines, but a sample's two x neighbours then lie in different lines a quarter of the time, at
an irregular distance. That means eight loads a sample, or first copying the touched lines into a scratch cube.

With the 2 × 2 cross-section innermost, and the lines of one row pair consecutive, voxel `x + 1` is always 8 bytes after
voxel `x`, even across lines. One 16-byte load holds both. So the kernel reads the extent in place with four loads a
sample, as it would from plain rows. We call the 32 × 2 × 2 run a beam.

Beams were first numbered so that a 4 KiB page held 32 × 32 × 2 voxels. On this guest a first touch of a page is dear even
in huge pages, apparently because the host maps them with small ones. Blocks of 4 × 4 beams (32 × 8 × 8 a page) touch a
quarter fewer pages, by calculation. With a few lines of every tile in a batch also fetched up front, one thread's best time
went from 2.33 to 1.97 ns a pixel (00c18a0). On 32 threads, eight combinations of the two changes all lay between 4.5 and 5.0, which
is within the noise. We kept both for the case where a node has cores to spare.

The numbering also has an xor, so that a plane of constant y or z does not fall on a few cache sets. That was reasoned, not measured.

Other types are split into planar channels of bytes or words, so one loader serves all five. For `float32` that touches
more lines than 4 × 2 × 2 floats would (0.47 a pixel against 0.34, by calculation).

The order exists only in RAM. Blobs hold plain rows, so it can change without touching stored data.

## Which lines to fetch

Testing 1,024 lines against the plane for each tile costs more than some tiles do. But every extent has the same lines
and the same normal. So a request sorts the lines once by depth along the normal (a counting sort of a few microseconds), and any
extent's touched lines are one run of that list, found with two look-ups. A slab is a longer run.

## What it is bad at

A plane of constant x uses one line in four of every beam. It is the slowest of the three axes: see `kernel.md`.

## Considered and not built

- Overlapping chunks in x would cut a sample to two loads, but take 12 to 25% more RAM, and the cache's size decides
  how often the disks are read.
- Keeping extents coded in RAM as a base and 8-bit offsets would halve the lines for the phantom, but not for a CT's edges.

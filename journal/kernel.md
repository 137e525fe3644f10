# The kernel

This is the kernel up to commit c6fdf5a, which read beams in place. [bricks.md](bricks.md) continues from it.

## The aim

2 ns a pixel to plan, cut and code, and 0.5 to merge, with all cores busy; and at worst 4 to extract. We reached the first
only as one thread's best time. With 32 threads it is 3.7 to 5.0, and 1.1 to 1.3.

## Measuring on a shared host

The same binary gave 2.6 and 3.9 ns a pixel a minute apart. A loop of vector additions ran at full or half speed depending on the
virtual core, so these are hardware threads with other work beside them. There are no performance counters. For tuning we
therefore repeated the same slices and summed each batch's best time, which repeats to about 3%. Those are the "best"
figures here. They flatter anything that trades memory traffic for instructions, as the prefetch story below shows.

## Loading eight voxels

The load and blend stage alone, with data in the first-level cache, in best ns a pixel:

| Way | ns |
|---|---|
| Four hardware gathers, from plain rows | 1.32 |
| Scalar pair loads through a buffer, from plain rows | 1.05 |
| Four 16-byte loads from beams, inserted into vectors, then a byte shuffle | 0.89 |
| The same with masked broadcasts | 0.90 |
| The same with two offsets in one index load | 0.89 |
| One 16-byte load from a copy four times the size | 0.47 |

The three forms of the third are equal, so we kept the one that Highway can say portably. The last needs a copy that costs
more than it saves for a slice, and is used for slabs (`slab-reduction.md`).

We worked out two ways to replace loads with word permutes over a patch of pixels, and built neither. An oblique 4 × 4 patch
can touch 16 beams, which takes as many permutes and blends as the loads do.

Blends are 16-bit multiply-adds: `a + (((b − a)·w + 8192) >> 14)` equals `(a·(16384 − w) + b·w + 8192) >> 14`, which is
one instruction on a pair of words.

## Exact spans from doubles

A tile's rows come from six linear bounds, evaluated eight rows at a time in doubles. Samples are whole units, so moving each
face by half a unit leaves a margin far above the rounding error, provided the plane spans under 2²² voxels. Larger planes
use integer division. The tests compare both with the reference on planes that lie exactly on seams and faces.

## Steps, in best ns a pixel to cut

| Version | From cache | From RAM |
|---|---|---|
| First: addresses for 256 pixels, then their loads; a queue of lines 256 ahead (0e29f8a) | 1.91 | 2.55 |
| Fewer instructions (VNNI, multishift); prefetch simply the next tile | 1.88 | 3.36 |
| Both stages in one loop, two vectors apart | 1.52 | 3.13 |
| And the batch cut from its smallest tile to its largest (5f24b7b) | 1.58 | 1.98 |

Trimming instructions gave almost nothing, which we had not expected. The two stages use different execution units, and the
gain came from letting them overlap. Prefetching the next tile fails when a small tile precedes a large one, and sorting
the batch fixes that. Five prefetches for 16 pixels was enough: 2 gave 3.00, 3 gave 2.30, 4 gave 2.06, and 6 or 8 gave no more.

A profile also put 6% of the time on one instruction in the span set-up. The compiler had packed three scalar
coordinates into a vector, and so reloaded values that had just been stored. That load waits for every earlier store, including the
merge's cache misses. The library is now compiled without that optimisation.

## The prefetch hint: one thread misled us

On one thread, prefetching into the second-level cache was slightly better (1.98 against 2.10), so 5f24b7b did that. With 32
threads it was much worse. Mean ns a pixel:

| Prefetch into | Oblique | Constant x |
|---|---|---|
| Second level | 6.03 | 10.19 |
| First level (00c18a0) | 4.92 | 4.86 |
| Non-temporal | 5.41 | 5.63 |
| First level, two tiles ahead | 4.99 | 5.18 |

Our explanation, which we could not confirm without counters: a miss in the first level trains the CPU's own prefetchers, which
then fetch the rest of each beam. A plane of constant x needs only a quarter of that, and bandwidth is what 32 threads lack.

## Against the first probe

A throw-away probe set the targets. Run just before this kernel on one thread, its best variant (bricks copied to a scratch
cube) took 6.2 ns a pixel without coding its tiles. This kernel took 4.1 with coding.

## What is left

With 32 threads, the kernel from cache takes 2.5 ns and the bare prefetches take 1.9, and together they take nearly their
sum. The profile's largest entry is the prefetch instruction itself, waiting for a free slot or a page walk. Next we would try
cutting several viewers' tiles from one extent together, and a 4 × 4 × 2 line, which saves 13% of the traffic.

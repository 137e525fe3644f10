# Where the rest of a slice's CPU goes

This continues [bricks.md](bricks.md), after placement changed to cubes.

## The problem

The product took 1.0 to 1.05 times the CPU of a skeleton that used the same kernels, and the target was 0.9. That asked for 5 ms from the
cut and the merge. **We found about half of it.** The bytes on the wire and on disk did not change.

## Method

The machine was a shared 32-vCPU Zen 5 guest with a load of 30 to 300, on which one build's cut took 13 to 26 ms. So each variant was built as a shared library, and all were loaded
into one process. On 4 to 8 threads they took turns, in random order, on the same oblique 2560 × 2048 planes of the phantom, from 2 to 12 GiB of extents. Each cube of 12³ extents was cut in
batches of 56. Figures are medians of each plane's ratio of thread CPU times, over 50 to 180 planes. Two copies of one library differed by up to 1%, so **a gain under 1.5% is a hint and no more**.

## The result

| Ratio to the code before | Cut | Merge |
|---|---|---|
| Oblique, four sittings | 0.90 to 0.92 | 0.88 to 0.95 |
| The same with AVX2 | 0.91 | 0.82 |
| Constant z, y and x | 0.90, 0.92, 0.90 | 0.88, 0.93, 0.94 |
| Random `uint16`; random `uint8` | 0.93, 0.93 | 0.94, 0.90 |
| Four pixels a voxel | 0.89 | 0.92 |

In `tenth` with 6 viewers, one 8 GB scan and no ingests, runs took turns. Before, nodes took 21.5, 19.8 and 20.6 ms a slice and clients 6.1, 5.5 and 5.7. After, they took 18.9 and 18.4, and 5.3 and 5.2.
Those slices have two thirds of a peak slice's pixels, and the runs lacked the change to `settle` below.

## The roofline

Leaving a cost out, which gives wrong pixels, bounds what any cure for it can gain.

| Left out | Share of the cut |
|---|---|
| Memory: every tile comes from eight extents | 12% on a busy host, 17% on a quiet one |
| The sheet's misses in the first-level cache: every brick is stored in the same few lines | 6 to 7%, all in the stores |
| Half of the kernel's loads | 8% |
| All of the kernel's scattered loads | 15% |
| Loads that cross a line | 1% |

By a rough count of instructions, 32 pixels take about 260 in the kernel, 130 to unpack and 150 for all else. At the six a cycle that the vector units take, that is 2.8 cycles a pixel, or 5 ms. Fetching the lines alone takes
about 7 ms. One thread on a quiet host took 13.7 ms before these changes, and each of several on a busy host about 20. No single cost is over a sixth of it.

## What was kept

| Change, by itself | Gain |
|---|---|
| Blending 32 pixels at once in 16-bit lanes | Cut 1%; 8% with AVX2 |
| Stopping the compiler from hoisting all 64 loads, which spilled every constant | Cut 1% |
| Lines to fetch listed in units of 8 bytes, and spans rounded without `ceil` | Cut 2.5% together, across two sittings |
| Coding in three loops: planes, widths, compression | Cut 1.7% |
| Listing lines of high bytes with `pext`, and no branches | Cut 1% |
| Finding each row's first pixel with vectors | Cut 0.7% |
| A counting sort of the batch | Cut 1.2% |
| Decoding in two loops, with a shorter running sum | Merge 3%; either half alone gave nothing |
| Fetching each row's first line and the next, in place of its first and last | Merge 6 to 10% |
| Passing `Gather::settle` a pointer in place of a span | `on_answers` fell from 12% of the kernel's time to 4%, and about 3 of those points moved to its callees |

**Sixteen-bit lanes.** `vpmulhrsw` rounds exactly as the definition does, unless two voxels differ by 2¹⁵ or more. Packing marks such an extent as steep, and its tiles take a kernel with four more instructions in each blend.
We had expected 6% with AVX-512, from 15% fewer instructions in the kernel.

**Short loops.** A tile is a series of loops of 20 to 40 turns. In the coder one turn was a chain of about 60 cycles, and the profile's samples sat at the chain's end. We take it that waiting
instructions fill the CPU's schedulers, so that only two or three turns overlap. Splitting the chain into loops helped there.

**The image's lines.** A row of a tile is about 36 bytes, but is pasted with a masked store of 64. Adding a second store with an empty mask cost 14%, which suggested that a masked store waits for
every line that it spans. The old prefetch often left out the second.

**The span.** Its two words were the sixth and seventh of the call, so they went through the stack, copied by one 16-byte load. That load cannot be forwarded from two stores, so it waited for all of the last paste.

## What was not kept

| Idea | Result |
|---|---|
| Answering in order of depth, with no final copy | Cut 3% less and merge 4% more, and the client would then search its ask for each answer. Under 0.5 ms net |
| The kernel's first stage two steps ahead, or in a loop of its own; its blend a step behind | Within 1% |
| Masked broadcasts in place of inserts | Cut 4% more |
| Fetching two tiles ahead | Cut 1 to 2% more |
| Not repeating the prefetches | Cut 3 to 4% more, even with two tiles' lead |
| Not touching every extent when a batch begins | Cut 4% more, though that loop is itself 4% of the profile. It seems to wait for page walks |
| Touching every page of each extent | No gain |
| Fetching bricks into the first-level cache while unpacking | From 3% less to 1% more, in six sittings |
| Fetching the sheet's lines; padding its layers by 2, 3 or 9 lines | 3% more; no change |
| Not storing a brick's second lane where it has no neighbour | 1.5% less, before the cost of the new addresses that it needs |
| Always solving 48 rows, to predict the loop | Merge 3% more |
| Pasting 2, 3 or 7 tiles late | No gain |
| `prefetchw` for the image; one prefetch a row; none | Merge 4%, 6% and 20% more |
| Pasting with 32-byte stores | Merge 7% less, but only 2% once the next line is fetched |
| A plan from left to right in each band, or by columns | Merge within 1%, and the plan 8% more |

## Not tried

Merging neighbours as one larger tile might save a fifth of the merge, under 1 ms. It needs a node to join its tiles before it codes them, and an answer that covers several extents. Cutting several viewers' planes together
is the only large gain known, 20 to 40% of the cut, and only where planes lie within a few voxels of each other. Decoding a blob takes 9 to 15 µs, which is 0.1 ms at `tenth`'s 10 reads a slice, so we left it.

## Which commits the manual's figures are from

The single peak slice in `journal/runs/kernels.md` is of eaf08c5. The table with every core busy is of 47641ef, and the tables after it are of 016f22d.
Timed in turns with 47641ef, eaf08c5 takes 7 to 11% less to cut a slice of 8-bit or 16-bit voxels, and 5 to 18% less to merge it.

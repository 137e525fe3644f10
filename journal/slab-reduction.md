# Reducing slabs

## The result must not depend on arrival order

A pixel's samples are spread over several extents on several nodes. Maximum, minimum and integer sums combine in any
order. Float sums do not. The options for a `float32` mean:

| Option | Why not |
|---|---|
| Hold the tiles, and add them in a fixed order | The definition would depend on the extent grid, and merging could not overlap the transfer |
| An exact accumulator over the whole float range | 36 bytes or more a pixel |
| Sum in doubles | Exact only when the values are of similar size, so wrong bits would be rare and untestable |
| Fixed bins of 32 bits, keeping the top two | Chosen: 20 bytes a pixel, and at least 32 bits below the largest value |

Its first, scalar form cost 13.8 ns a sample (0e29f8a). As four 16-bit limbs in vector lanes it cost 3.9 (c376ede).

NaN samples are skipped. Scans use NaN for "no data", and a maximum that spread it would blank the image.

Tiles carry no counts. The client works out how many samples each pixel has from the request, and refuses the slab
unless the tiles it merged account for exactly that many in all.

## Making it cheap

The aim was a 32-sample slab for half the CPU of 32 slices. Making slices faster made this harder. Best times in ns a
sample, for a maximum slab on one thread:

| Version | Node | Client |
|---|---|---|
| Each plane cut as a slice, widened to 32-bit keys, spans found twice (0e29f8a) | 2.44 | 0.26 |
| The faster kernel, 16-bit keys straight from it, spans kept | 1.53 | 0.17 |
| The extent first copied into quads, so that a sample is one load | 1.30 | 0.16 |
| The lines that the copy reads also prefetched (c376ede) | 1.24 | 0.15 |

A slice on the same basis is 1.98 and 0.57, so the ratio is 0.55.

Quads halve the inner loop (0.47 against 0.89 ns), and we expected most of that back. The copy writes 256 bytes for each
line that it reads, into the second-level cache, and eats half the gain. For a slice zoomed 3 times it lost outright (1.49
against 1.28), so it is used only from 14 samples a line.

Walking each pixel's samples in a register was estimated and not built. It would save the lists and the accumulators, but
waste about 30% of its lanes, because neighbouring pixels cross an extent by different lengths.

Quads were removed in a35c3c4. Every tile is now unpacked once into a sheet, which makes slabs faster still: see [bricks.md](bricks.md).

## The `float32` mean, again

It took 9.5 times a peak slice, and the aim was to make it much cheaper with the same pixels and the same tiles. **That was missed: it gained about a tenth.**
In four turns each on a busy Zen 4, the cut went from 206–220 ms to 188–192, and the merge from 36–38 ms to 29–34. One new run took 250 and 38. With AVX2 the cut went from 262–280 to 230–283.

We had expected the sums to be the cost. They were a quarter of it, and sampling was 43%. The changes were made together, so these shares of one profile each are all that separates them:

| Change | Share before | After |
|---|---|---|
| `automatic` floats are blended plainly, and again with care only if a result is not finite. Halves are joined by one instruction, not two | 42.8% | 40.2% |
| Infinities and NaNs are looked for once in a vector | 19.4% | 19.4% |
| The client fetches its partial results while it decodes a tile | 5.9% | 4.1%, and 1.7% to fetch |
| The final division is vectorised | 1.8% | 1.0% |

What stands in the way:

- A float is two channels, so 32 samples take 128 loads and 96 merges before any blend. A sheet of whole floats would take half as many loads, and join nothing. The aligned kernel shares the sheet, so both would change.
- A tile has 20 bytes of sums for each pixel, and a pixel lies in about three tiles, so the client decodes and adds some 60 MB. A [piece](pieces.md) for a slab would add them on the node, and divide there wherever one cube holds all of a pixel's samples. That needs a change of protocol.

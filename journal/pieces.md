# Pieces: cutting, coding and merging by the cube

A peak slice was 8,300 tiles of about 25 rows of 25 pixels. Each had a header, a search for its rows at both ends, and a paste of short, unaligned rows.
The client's merge took 4 to 6 ms, and it could account for a slice only by listing every extent. A skeleton had shown that a whole cube can be merged in a third of that.
It took only whole cubes of `uint16`, needed an image whose rows start on cache lines, checked no input, and sent up to 1.10 times the bytes.

The product needs any set of a cube's extents: second copies are striped, nodes decline some, and a node sends what it has read. [The ring kernel](ring-kernel.md) is the other half of this work.

## The shape of a piece

| Option | Verdict |
|---|---|
| Strips of 32 columns with a mask for each row, as in the skeleton | Not built. Groups at a row's ends are half empty, a striped set fills few lanes, and every other voxel type and alignment needs its own path |
| That for whole cubes, and a bundle of tiles for other sets | Not built: two forms, and a rule to choose between them |
| **The set as boxes of cells** | A box is convex, so it owns one run in each row, which `Spans` finds already. A whole cube is one box, and a stripe is a box for each extent |

A set is of cells, whether the plane crosses them or not. So a client keeps 288 bytes for each cube and subtracts each piece's cells, and never lists an extent.
The piece lists its own boxes, so the decoder need not divide a set as the encoder does. The encoder limits a box to 768 pixels across, which bounds its memory.

A canvas holds what the thread cut before, perhaps of another patient. So `cut_piece` fails if an extent that owns a pixel was not given.

## The code

Differences from the row above are put end to end, and go through the word code of tiles and blobs. That wastes no lanes at a row's ends, and adds no second bit-plane coder.
The word code's `left` predictor, applied to those differences, is the gradient predictor. Each block of about 4,096 pixels picks it or none from twelve sampled groups.

`codec_bench` cut 50 planes in each of four views (oblique, axial, coronal and sagittal, with square pixels) from each of 25 real volumes: five CT volumes, the MR of the tests' samples, and all of MRIcron's templates.
Every image matched the tiles'. Each piece was charged 8 bytes of framing, as a tile is.

| Side of a cube | Bytes over tiles', in 100 cases | Head CT, oblique: bytes; cut; merge | 8-bit MR, oblique |
|---|---|---|---|
| 12 | 0.55 to 0.96 | 0.93; 0.69; 0.58 | 0.77; 0.69; 0.66 |
| 4 | 0.56 to 0.96 | 0.94; 0.69; 0.63 | 0.79; 0.68; 0.71 |
| 2 | 0.57 to 0.99 | 0.95; 0.80; 0.77 | 0.81; 0.75; 0.87 |
| 1 | 0.60 to 1.07, but 1.24 and 1.27 for slices one pixel high | 0.99; 1.13; 1.02 | 0.86; 1.22; 1.28 |

**Single extents are quicker as tiles**, and stripes are no quicker as pieces. The cut of a magnified axial, coronal or sagittal plane is also up to 1.3 times a tile's, though its merge is less.
`kernel_bench` shows 7% more bytes than tiles. That is its own doing: its neighbouring extents are unrelated, so each seam is an edge.

## Times

`kernel_bench` cuts each 2560 × 2048 plane as tiles and then as pieces. These are three runs on a Zen 4 guest whose load was 60 to 400, so trust the ratios. "Memory" is a pool of 600 MiB, and "cache" one of 1 MiB.

| Case | Instructions | From | Tiles: cut; merge, ms | Pieces | Cut over tiles' | Merge over tiles' |
|---|---|---|---|---|---|---|
| Phantom | AVX-512 | cache | 16.8; 5.9 | 14.2; 2.4 | 0.82 to 0.87 | 0.35 to 0.50 |
| Phantom | AVX-512 | memory | 23.0; 5.6 | 15.4; 1.9 | 0.65 to 0.68 | 0.33 to 0.35 |
| Head CT | AVX-512 | memory | 23.1; 5.4 | 14.8; 2.0 | 0.61 to 0.68 | 0.36 to 0.39 |
| Head CT | AVX-512 | cache | 17.6; 5.9 | 14.0; 2.3 | 0.76 to 0.84 | 0.39 to 0.40 |
| Phantom | AVX2 | memory | 24.2; 6.5 | 27.7; 4.0 | 1.13 to 1.17 | 0.57 to 0.65 |
| Phantom | AVX2 | cache | 19.3; 6.8 | 22.5; 3.7 | 1.15 to 1.18 | 0.52 to 0.58 |
| Head CT | AVX2 | memory | 23.8; 6.2 | 27.2; 3.8 | 1.14 to 1.15 | 0.59 to 0.63 |
| `late` | AVX-512 | memory | 22.2; 5.5 | 16.1; 3.6 | 0.70 to 0.78 | 0.65 to 0.70 |
| `striped` | AVX-512 | memory | 25.5; 6.2 | 22.7; 7.6 | 0.84 to 0.93 | 1.19 to 1.28 |
| `axial` | AVX-512 | memory | 10.7; 3.6 | 9.3; 1.8 | 0.84 to 0.89 | 0.46 to 0.51 |
| `nearest` | AVX-512 | memory | 20.7; 5.9 | 15.1; 1.9 | 0.71 to 0.76 | 0.31 to 0.33 |
| `zoom-4` | AVX-512 | memory | 8.0; 3.7 | 6.9; 2.6 | 0.83 to 0.89 | 0.69 to 0.71 |
| `uint8` | AVX-512 | memory | 25.7; 5.5 | 18.3; 2.2 | 0.59 to 0.83 | 0.37 to 0.42 |
| `int16` | AVX-512 | memory | 36.8; 6.1 | 25.1; 2.2 | 0.66 to 0.71 | 0.34 to 0.37 |
| `rgb8` | AVX-512 | memory | 70.4; 12.1 | 62.4; 9.1 | 0.80 to 0.99 | 0.71 to 0.81 |
| `float32` | AVX-512 | memory | 67.7; 10.7 | 55.3; 7.0 | 0.75 to 0.92 | 0.63 to 0.70 |

`late` sends each cube as two pieces, the second with the columns of one extent in 25. `striped` sends six random sets. Other types have random voxels.

Planning takes 1.4 times as long, about 0.6 ms, but most of that has moved from the client to the nodes.

The merge's floor is its 10.5 MB of stores and 165,000 vectors of decoding, which we estimate at 1 ms. The quietest run took 1.5.

| Change | Gain by itself |
|---|---|
| Streaming stores, for images of 4 MiB and more | Merge 0.45 to 0.38 of tiles'. Little or nothing with AVX2 |
| Without masked stores, blending a row's ends into the image, which has been fetched. Overlapping copies of 16 bytes came first | AVX2 merge 0.83 to 0.60 |
| Fetching the ends of the next block's rows, and not those eight rows on | Striped merge 1.6 to 1.4 |
| Without the ring kernel, cutting a patch's extents in order of depth, as tiles are | AVX2 cut 1.31 to 1.16. We had thought it too small to keep |
| The aligned kernel in place of the ring, for magnified planes | Cut 1.8 to 1.4 of tiles' |

## WebAssembly

In Node 20, on planes like the above, three runs each. Highway 1.0 has no doubles there, so rows were found by six divisions each. The compiler's own vectors now do it on every target, which helps today's tiles.

| Merge, ms | Dividing | In vectors |
|---|---|---|
| Tiles | 15.9 to 18.0 | 13.5 to 14.8 |
| Pieces | 7.9 to 9.3 | 8.2 to 9.0 |

So a piece merges in half of what 0.7.2's tiles take. The skeleton reached 0.35. We did not profile the rest. The viewer does not ask for pieces yet.

## Not done

- A piece for a slab. Its partial results would be merged once for a cube, and not once for each extent.
- Without AVX-512 a node cuts tiles, pastes them and reads them back, so it pays what the client saves, or more.

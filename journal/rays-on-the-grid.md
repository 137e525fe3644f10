# Rays on the scan's own grid

A 3-D view must be exact however nodes divide the work, and take a fifth of VTK's CPU and a quarter of OSPRay's. A prototype cast a ray for each pixel, and loaded eight voxels for each sample.
It took about 3 ns a sample on a Zen 5, which was a sixth to a twentieth of the peers. But its frames were five peak slices of CPU, beside viewers who must not wait.

[The definition](../docs/render-definition.md) is what we built instead. Every figure here is from one process, and [the data path](joining-the-3d-view.md) has those of clusters.

## The idea

An extent's row is 32 words, which is one 512-bit vector. If rays are a voxel apart along that row, and their samples lie in planes parallel to the extent's sheets, then 32 samples are a blend of four rows with the same weights in every lane.
Nothing is gathered, and 31 lanes of 32 work. The client then resamples the rays to its pixels. This is the shear-warp factorisation, with these changes against its known faults:

| Fault | Change |
|---|---|
| Blur when magnified | Up to 16 *phases* of rays in a voxel, and rows at any spacing, so a pixel has at least one ray. Our cases had 1.02 to 1.25 |
| Slats at 45°, from one sample in each sheet | Planes at any spacing, blended between sheets, so the step is the same from every side |
| Three transposed copies of the scan | An extent is turned while its bricks are unpacked |

It gives up perspective. It also never casts fewer rays than voxels, so a zoomed-out view needs a level.

Voxels of every type first become 14-bit *tones*, so there is one kernel. Clamping them to the curve's own range would have moved surfaces and flattened gradients, so they reach 3.5 ranges beyond each end. The curve has 64 knots, which one permute looks up.
Without AVX-512, each lane loads its entry from a table of all tones, and the entries are transposed.

## Why the cubes are in the definition

We looked for a fold that is exactly associative, so that any grouping would give the same bytes. Optical depths add exactly, but colours must be scaled by a power of the depth before them, and that rounds. A tree over the samples' numbers would make every node send several layers.
So the tree is fixed as extents, cubes and the ray, and a divided cube comes by the extent. With each cube's cells dealt at random to six nodes, a bone frame was 26 MB in place of 4.2, and a translucent one 53 MB in place of 5.2. The client's fold went from about 12 ms to 64 and 98.
New layouts keep [whole cubes](whole-cubes.md), so that is for older scans and bad moments. A maximum is associative, and is one layer for any cells.

## Against the peers

`benchmarks/render/peers.py` gave all three the same voxels, camera, curve and step, at 1024², by turns on one thread of a Zen 4 guest whose load was 40 to 80. Ours includes coding the pieces, folding and resampling, and asks for every cube.
The peers' first frames, in which they prepare gradients and bounds, are not counted, and nor are our bounds. The scan is a head CT of 256 × 256 × 108, also enlarged with fresh noise, which is smoother than a real scan of that size.
Cells are the range of three turns.

| Scan, step | View | Our CPU, ms | MB | VTK 9.7 over ours | OSPRay 3.2 over ours |
|---|---|---|---|---|---|
| As scanned, ½ | Bone | 96 to 103 | 4.9 | 15 to 16 | 15 to 16 |
| | Skin | 123 to 137 | 6.3 | 9.9 to 10 | 9.5 to 11 |
| | Translucent | 120 to 176 | 6.1 | 45 to 60 | 34 to 58 |
| | Maximum | 41 to 49 | 1.5 | 60 to 74 | |
| 512³, 1 | Bone | 112 to 167 | 4.9 | 16 to 19 | 11 to 15 |
| | Skin | 109 to 141 | 7.4 | 12 to 15 | 8.4 to 12 |
| | Translucent | 162 to 237 | 6.2 | 76 to 80 | 43 to 63 |
| | Nearest maximum | 49 to 58 | 1.7 | 30 to 35 | |
| 777³, 1 | Bone | 109 to 130 | 3.9 | 17 to 18 | 14 to 18 |
| | Skin | 198 to 204 | 6.2 | 18 | 9.4 to 9.8 |
| | Translucent | 364 to 387 | 5.1 | 80 to 88 | 34 to 41 |
| | Nearest maximum | 95 to 102 | 1.4 | 30 to 40 | |
| 512³, 1, AVX2, from the side | Bone | 121 to 129 | 4.3 | 14 to 19 | 12 to 13 |
| | Skin | 118 to 139 | 6.3 | 6.5 to 7.4 | 7.4 to 8.0 |
| | Translucent | 309 to 370 | 5.4 | 54 to 64 | 25 to 30 |
| | Nearest maximum | 61 to 68 | 1.4 | 38 to 45 | |

The worst turns of an earlier run, before the client's changes below, were 6.5 against VTK and 6.3 against OSPRay. Only we were held to AVX2 in the last four rows. 777³ is the size of level 2 of a 60 GB scan.

With the present presets and look-up, on a Zen 5 whose load was 35 to 100, these are VTK's CPU over ours, and then OSPRay's:

| Scan, step | Bone | Skin | Translucent | Maximum |
|---|---|---|---|---|
| As scanned, ½ | 12 to 19; 12 to 15 | 9.6 to 17; 8.0 to 12 | 47 to 58; 34 to 65 | 72 to 86 |
| 512³, 1 | 15 to 19; 8.5 to 13 | 10 to 13; 8.0 to 9.9 | 56 to 71; 39 to 61 | 30 to 38 |
| 512³, 1, AVX2, from the side | 11 to 14; 7.8 to 9.6 | 7.6 to 8.4; 5.4 to 5.9 | 39 to 52; 22 to 30 | 30 to 33 |

A first run gave OSPRay only 2.7 to 7.9 for bone and skin. An opacity of 1 had become an infinite density, and it drew nothing. The script now stops if the pictures differ.

Mean opacities were within 0.9 of 255 of both peers', and nearest maxima within 2.6. The sampling is equal, but the shading is not: both peers shade each sample, and we shade each cell of eight voxels.

## Shading

An extent shares only one sheet with its neighbour, so a wider gradient would draw seams. We looked at the head, and at a phantom with thick slices, beside VTK's pictures.

| Gradient | Seen |
|---|---|
| Of the blend at each sample, as in the prototype | A weave of fine rings on every smooth surface, at 2 to 5 pixels a voxel. Its three components come from different places in the edge |
| **Of the cell, at its middle** | The weave is gone, and specks lie where VTK has them. Facets show in fine detail at 5 pixels a voxel |
| That, with weak gradients fully lit | Bright false lines on a head rest one voxel thick, where a cell straddles the ridge |
| **That, with weak gradients half lit, up to about 3% of the curve's range** | Those lines are faint, and clipped soft tissue is even |

We saw no seams between extents or cubes. Bone on a clipped face is mottled, since it is lit by its own gradient and not by the face's.

## Rings

Skin seen along an axis had faint rings at half steps. We blamed the gradient of a cell, which would have meant a new definition. But VTK drew the same rings from the side, and a steeper curve removed them in both.
The first presets let some light through an edge, into tissue whose gradient is weak or points elsewhere. How much gets through depends on where the edge lies between two samples, so the surface's contour lines showed.
A colour that changes within the edge does the same, and drew brown rings on bone once it was opaque.

Cells are ours / VTK's with the same curve, at 3 to 5 pixels a voxel. They are the roughness of a smooth patch: the deviation of the difference between Gaussian blurs of 1 and 4 pixels, in percent of the mean.
The forehead has real ridges, from the scan's slices. The ball is made of layers with edges of σ = 0.5 voxels, and noise.

| Opacity at Hounsfield units | Forehead | Temple | Temple, whole steps | Ball, along an axis | Ball, oblique |
|---|---|---|---|---|---|
| Skin: 0 at −600, 0.85 at −300, 0.97 at 200 | 1.85 / 1.65 | 1.39 / 1.56 | 2.65 / 2.45 | 0.64 / 1.97 | 1.19 / 1.99 |
| 1 at −300 | 1.73 / 1.53 | 0.50 / 0.73 | 2.56 / 2.07 | 0.65 / 1.43 | 0.85 / 1.16 |
| **1 at −450** | 1.44 / 1.49 | 0.39 / 0.60 | 1.72 / 1.63 | 0.58 / 1.60 | 0.55 / 0.85 |
| Bone: 0 at 150, 0.6 at 320, 0.97 at 900, in two colours | 4.06 / 2.83 | 0.93 / 0.88 | 1.67 / 1.33 | 0.90 / 0.91 | 0.66 / 1.03 |
| **1 at 320, in one colour** | 2.24 / 2.22 | 0.30 / 0.52 | 0.33 / 0.65 | 0.97 / 0.75 | 0.57 / 0.46 |
| 1 at 450 | 3.10 / 2.55 | 0.25 / 0.43 | 0.60 / 0.65 | 0.71 / 0.75 | 0.41 / 0.46 |
| 1 at 600 | 4.38 / 3.05 | 0.25 / 0.44 | 1.26 / 0.81 | 0.53 / 0.72 | 0.35 / 0.58 |

So the definition stayed, and the presets changed. What is left:

- On a very sharp edge, the first cell that a ray meets has a gradient that is a little off. The ball shows that as faint rings, in VTK too. Our first test measured them on a ball without noise, and found the new skin no better.
- Whole steps still draw rings on skin, in both. Only a moving view takes them.
- `translucent` draws faint rings on the ball's thin shell, where VTK has specks. On the head we saw none that VTK lacks.
- Our facets are plainer than VTK's at 5 pixels a voxel. Blending the cells' light would stop at each extent's face, and draw seams. That was not built.

## A maximum's white

Without Hounsfield units, a maximum spanned the display window. That leaves out one voxel in 200, and a ray meets hundreds. So a head MRI was nearly all white, and a scan of noise around 26 with a fibre of 250 had a median pixel of 255.
The tests of fibres had all given a curve of their own. The preset now reaches twice the window's width, or to the type's greatest value.

## Each change by itself

Separate runs differed by 30%, and misled us about the last row. So variants ran at once on one core, which gives them the same neighbours. Cells are the least node CPU of 6 to 15 frames, in ms.

| Change | Bone, 777³ | Skin, 512³ | Translucent, 777³ |
|---|---|---|---|
| Lighting each sample | 203 | 142 | |
| Lighting each cell, once for all its samples | 199 | 124 | |
| Fetching bricks 128 ahead, and no branch on wide ones | 149 | 109 | 357 |
| Lighting in three short loops, and no predictor in the code | 146 | 107 | 343 |
| Keeping the tones of the rows that show, with the predictor back. Dropped | 146 | 114 | 345 |

At 4.7 pixels a voxel, lighting each cell took 0.66 to 0.70 of the time, in separate runs. Before it, that view of skin was only 4.8 times quicker than either peer, and after it 6.5. The word code's `left` predictor changed the bytes by −5% to +4%.
On the client, mixing pixels in vectors took the resampling from 9.5 to 6.8 ms. Fetching a line's rays while it is decoded, and clearing the picture once, took the fold from 13.4 to 10.9.

With AVX2, the loop that looks up and adds took 64% of a translucent view's march. These variants ran at once on one core of a Zen 5, for the 640³ head zoomed in at 512². Cells are its CPU over that of the first form, from three sides.

| Look-up | CPU |
|---|---|
| A shuffle among eight knots, for a row whose knots are that close. Dropped | 0.99 to 1.00 |
| The list of rows stores their knots, so the loads wait for no store | 0.66 to 0.81 |
| That, with the shuffle chosen once for a strip. Dropped, as a second path for little | 0.65 to 0.74 |
| That, with separate loops for looking up and adding. Dropped | 0.68 to 0.77 |
| **The list stores the tones, and a table of 16 KB has every tone's entry** | 0.73 to 0.78, in the turn in which storing the knots gave 0.78 to 0.81 |

The first guess was that shuffles were the limit, and it was the length of the chain. With AVX-512 nothing changed.

## The roofline

A Zen 4 does two 512-bit operations a cycle. The translucent 777³ frame casts 8,005 extents, with 8.2 million rows of samples, and about as many rows of voxels and of cells. At 3.2 GHz, by counting instructions:

| Stage | Operations a row | Floor, ms | Measured, of 370 |
|---|---|---|---|
| Unpacking to tones | 28 | 36 | 75 |
| Blending, and listing the rows that show | 17 | 22 | 45 |
| Lighting | 70 | 90 | 105 |
| Looking up and adding | 42 | 54 | 85 |
| Folding and coding | | 15 | 35 |
| The client | | 5 | 22 |
| All | | 222 | |

The measured column divides a profile, which was taken before the lighting was split into three loops. That is 1.4 ns a sample, and 1.7 times the floor, on vCPUs that are halves of cores. Reading about 0.4 GB of bricks would take 40 ms by itself, at 10 GB/s.

What is left, by our count: a cell's gradient shares half of its sums with the next row's (7%), and 16-bit voxels could become tones in integers (6%), at the price of a second rule in the definition.
Opaque views are further from their floor, since they unpack whole extents to shade a surface. Asking for one cube at a time and skipping the hidden ones saved only 5% of bone's extents and 19% of skin's.

## Zoomed-out maxima, and empty space

Stored levels are means, so a fibre of 250 fades to 39 at level 2. Both remedies need something that stored scans lack.

| Option | Verdict |
|---|---|
| A stored pyramid of maxima, and stored bounds | A new format, a seventh more disk, and a job that reads every old scan across nodes. Backups and repair would have to know of it |
| Casting level 0 for each frame | 12 µs an extent, so 12 s of CPU for 60 GB, and all of it in memory |
| A summary of each extent | A million blocks of 9³, in vectors of 32 |
| **Each node reduces the cubes that it holds, when first asked** | A maximum is associative, so a block that straddles two cubes needs no exchange. Nothing is stored with the version, and no node needs another |

Those are `Peaks`. They are ordinary blobs, so the same kernel casts them. For the 777³ scan at level 2, finding them took 32 µs an extent, and a frame from them took 7.6 ms and 0.16 MB.
Scaled to 60 GB, that is 32 s of CPU once, and then about 0.5 s and 6 MB a frame, divided among 729 cubes. **The first frame must read the whole scan**, which is 2 s if 24 nodes each read 600 MB/s of its coded bytes.

Rays are never sparser than the level's voxels, and a pixel takes the brightest ray that it covers. So a test finds one voxel of 250 at full value from any side, in pictures of 8 to 64 pixels.

Empty space is skipped likewise, by `Bounds` that a node finds when it first decodes an extent, in 15 to 30 µs. They serve every curve. With them, and with the rays that stop within a cube, a bone frame casts 4,076 of 17,576 extents. Within an extent, rows whose voxels are all too dim are skipped.

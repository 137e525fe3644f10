# Real scans, and a kernel for aligned planes

## The problem

The kernels had been tuned on oblique slices of the phantom, at a voxel a pixel. A person reading an ordinary scan asks for something else: a window of 1024², at two to five pixels a voxel, and mostly along the scan's axes.
`benchmarks/features/real_scans.py` times nine kinds of image, of six voxel types, through five ways in. Slices, coarse levels and curved reformats took 0.4 to 2.8 ms from C++ and Python.
**The worst gap was the slab.** One of 33 planes took 25 to 40 ms of CPU in 8 or 16 bits, and 66 to 93 in `float32`, and an axial one cost as much as an oblique one.

## The design

If rows run along one axis and columns along a later one, a tile is a rectangle, and all of its rows have the same columns and weights. So `aligned.cpp` resamples each line of voxels once, by shuffles, and makes a row of pixels by blending two or four whole lines.
The blends keep the definition's order, so no byte changes, on the wire or in the image. Eight pixels must span at most eight voxels, so steps above one voxel stay with the general kernel. So do planes whose columns run along the earlier axis.

## What it gained

CPU ms to plan, cut and merge, in `kernel_bench` on a Zen 5, one run each. The old and the new program ran at once on one core, as [a-smaller-sheet.md](a-smaller-sheet.md) describes.

| Case | AVX-512: before | After | AVX2: before | After |
|---|---|---|---|---|
| `window`: an axial slice at 2.2 pixels a voxel | 2.0 | 1.2 | 2.3 | 1.5 |
| `window-max`: its maximum over 33 planes | 38.5 | 11.7 | 46.6 | 15.2 |
| `window-float-max`: in `float32`, at 5 pixels a voxel | 107.8 | 31.2 | 92.6 | 31.7 |
| `slab-axial`, at a pixel a voxel | 52.8 | 29.8 | 57.6 | 31.4 |
| `axial`, of the peak size | 12.8 | 10.1 | 13.2 | 10.5 |
| `coronal` | 15.3 | 11.4 | 15.6 | 12.4 |
| `sagittal` | 15.1 | 12.7 | 13.8 | 11.5 |
| `slab-max`, which is oblique | 61.2 | 62.3 | 75.0 | 75.2 |

The client also now fills in a slab's counts by runs, and finishes 32-bit values in a loop for each mode. The first took 3 to 13% from the merge of a 16-bit slab. The second was not timed alone.

## What is left

- An oblique slab still costs about 1 ns a sample in 16 bits, and three times that in colour. Nearly half of that is the general kernel, and a fifth is finding and listing each plane's pixels.
- An enlarged slab's extents are sent whole, and the client cuts them on one thread. Node and client derive that rule separately, so changing it needs a new revision of the protocol.
- A `float32` mean gains least, since its exact sum costs more than its samples do.
- Counted and not built: sharing one shape among the planes of an aligned slab would save about a sixth at a pixel a voxel, and less when enlarged.

# Curved reformats and overlays

A reformat had to be exact to the byte, keep the five promises, and cost at most twice the CPU of a flat slice with as
many pixels. The flat kernels owe their speed to the plane: one normal says which bricks to unpack, and both ends derive a
tile's shape in closed form. A reformat has no plane, but each of its rows is still a straight line.

## What a node is told

| Option | Verdict |
|---|---|
| A one-row slice for each row | Not built. It is an ask for each row, and a row that starts again on a new version would mix two |
| A table of rows from the client | Not built. It is 48 bytes a row in every ask: 98 KB for 2,048 rows, where a node's whole reply is often smaller |
| Knots every few rows, with straight lines between | Not built. The surface would depend on the pixel size, so a preview and its exact image would differ |
| The points, from which every end traces the same rows | Chosen. It needs arithmetic that is the same everywhere |

That arithmetic uses only `+ − × ÷` and square roots, unfused. `std::hypot` is avoided. The angle's sine and cosine are rounded
to 2⁻²⁴ and sent, since libraries differ in the last bit. NumPy, five instruction sets and WebAssembly give the same bytes in
the tests. The page draws the path with the same WebAssembly, so the spline is written once.

The direction across follows the least rotation from tangent to tangent. A Frenet frame flips at each inflection, and a fixed "up"
fails where a vessel runs along it.

## Making it cheap

Rows are kept in bands of 16. A tile first tests each band's middle row, with a margin, and then clips only the bands that are near.
Its bricks come from a plane fitted to it, and the exact range of its samples' depths from that plane. So a fold costs time and never a pixel.
The blend is the flat kernel's: its loop for extents at the scan's rim can read listed coordinates. Flat peak slices took 29.5 ms before and 29.6 after.

The first version laid rows in scalar code through a temporary table. In a strip of 128 × 2048, planning and tracing on all nodes then took
2.3 ms beside 1.9 ms of cutting. The guess was that divisions were to blame, but much of it was page faults: the benchmark's one heap stood in for 24 nodes'.
With vector code, no temporary table and a heap that does not shrink, it is 0.85 ms beside 1.85.

`kernel_bench` deals extents among 24 nodes, and has no sockets. Each pair below ran at once on one core of an AMD EPYC guest whose load
average was 80, so both met the same contention. Times are CPU milliseconds to plan, cut and merge.

| Pixels | Flat | Curved | Ratio |
|---|---|---|---|
| 512 × 512 | 0.89 | 1.34 | 1.5 |
| 1024 × 1024 | 5.9 | 8.6 | 1.4 |
| 2560 × 2048, which crosses 17% more extents | 16.6 | 30.8 | 1.9 |
| 2560 × 2048, enlarged 4 times | 12.5 | 17.1 | 1.4 |
| 128 × 2048 | 1.8 | 3.1 | 1.7 |
| 128 × 2048, through 1,000 points | 1.4 | 3.0 | **2.2** |

The last misses the aim, because every node that is asked traces the whole path. On a running cluster, messages cost both kinds alike.
`benchmarks/reformat_cpu.py` counts the client and six nodes, in turns. These are the medians of two passes at a load of 68 to 85:

| Pixels | Points | Flat, ms | Ratio |
|---|---|---|---|
| 128 × 512 | 8 | 0.7 | 1.36, 1.18 |
| 512 × 512 | 8 | 1.5 to 2.0 | 1.19, 1.36 |
| 128 × 2048 | 24 | 2.1 | 1.39, 1.33 |
| 128 × 2048 | 1,000 | 1.7 to 1.9 | 1.67, 1.55 |
| 1024 × 1024 | 12 | 5.4 to 5.6 | 1.48, 1.42 |
| 640 × 2048 | 24 | 6.4 to 7.7 | 1.41, 1.49 |

In the pass just after the ingest, the first three rows cost 3 to 10 ms more a slice for both kinds, for a reason that was not found. That flatters the ratio, so it is left out.

## What it showed about the runtime

Nothing in `wire`, `flow` or `node` changed. Two things above them did. The slice's job became `ImageJob`, which both operations share.
And a leaf lives as long as its ask waits: with a traced table of up to 1.2 MB in each of 512 asks, one connection could have held 600 MB.
So the leaf keeps only the code, and each thread keeps the last eight tables.

## Overlays

A second worker for the labels would have been simpler, but each worker skips frames by itself, so labels would trail the image or flicker.
Instead one worker asks for both at the same pixels, and a slice counts as arrived when both have. The nodes do the matching, since the labels' request is
only the image's plane or path in the labels' voxels.

The first rule refused files that name different coordinates. Then Debian's `ch2better.nii.gz` turned out to name the scanner's, although it is the MNI brain
that the atlases beside it fit. So that is now a warning. What cannot be placed at all is still refused.

## In the browser

`benchmarks/gateway/browser.py` turned a reformat of a 512² CT at 20 steps a second, through TLS at 50 Mbit/s and 30 ms, in Chromium with no GPU.
Each cell has two runs, at a load of 50 to 55.

| View | Frames a second | Median wait, ms | While turning |
|---|---|---|---|
| Beside the four planes, 417 × 970 | 19.5, 19.7 | 141, 147 | One pixel a voxel |
| The same with labels | 15.4, 15.5 | 179, 182 | One pixel a voxel |
| Alone, 1672 × 970 | 20, 20 | 90, 90 | Half of that resolution |

## Bounded steps

The first reformat planned, cut and merged in one go, so one of 2²⁶ pixels held up a node's other clients and its own client's other slices. It now has the slice's planner, allowance and canvas steps,
by bands. A path that leaps about makes every tile look at every band, so such bands count in a tile's credit, and a node counts the tracing of a path against its asker.
Flat slices kept their cost: side by side on one core, the peak slice's kernels took 18.3, 15.4 and 15.2 ms against release 0.4.1's 18.3, 15.5 and 15.3. At 512 × 512 they took 0 to 2% more.

## An independent check

The NumPy model repeats the definition's steps, so it would share their mistakes. A helix has a closed form for its length and for a frame that does not twist.
Over two turns of radius 20 mm, in plain and in mirrored, sheared voxels, the worst pixel was 0.60 mm from its true place with 25 points, 0.023 mm with 200, and under 0.001 mm with 2,048.
The first two were above our guesses of 0.5 and 0.005. The error falls as the points get closer, so it is the spline's and the chords', and no mistake in the frame.

A tangent bisects its two spans whatever their lengths, so a stray point close to another bends the long span beside it. The manual says to smooth a noisy path.

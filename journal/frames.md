# Time points and channels in one version

A gated CT was ten unrelated scans, and a stack of two channels was refused. A frame is now the 3-D array of one time point and one
channel. Its extents and cubes follow those of the frame before, so one commit covers all, and stores, repair and kernels see only more extents.

## The design

The options that were turned down were judged by reading, and were not timed.

| Question | Answer | Why, and what we turned down |
|---|---|---|
| How does a kernel learn the frame? | `Shape::frame` moves `Grid::first` | Levels already work so. Stacking frames along z would let interpolation and halving cross between them |
| On the wire | 16 more bytes in a cut, only past frame 0 | 3-D requests, records and draft keys keep their bytes |
| Cubes | One frame's tables, and a division past frame 0 | Tables for each frame would make a look-up linear in the frames |
| How many cells? | At least those of a cube of as many extents | By slice size alone, 1,000 small frames would all lie in one cell |
| Resume and shares | Layers are numbered through all frames, and a pass stays in one | A draft's progress is still a set of layers |
| Windows | One for each channel, from samples of all its time points | The first frame of a perfusion or a dynamic PET is nearly empty |
| Readers | Frames are joined below the choice of a voxel type | The first draft (6a0c862c) opened the whole input for each frame. That is quadratic for DICOM headers and gzip, and refused frames that narrow to different types or have their own slopes |
| Compressed frames that are interleaved | They are decoded once, into `TMPDIR` | Otherwise the stream is decoded once for each frame |
| Frames of one slice | They need `--depth none`, unless the file gives times, names or both axes | tifffile and ImageJ call slices channels or frames by default |
| NRRD's kind for time | `list` | ITK counts an axis of the kind `time` among those of space |

## Beside release 0.6.0

It ignores unknown fields, and would take the first frame for the whole scan. So a record with frames spells its type in a way that
0.6.0 refuses, and `/voxels` needs the frame to be named.

We guessed that this was enough. But a real 0.6.0 gateway went on serving version 1 after a version with frames had replaced it: it keeps
what it has open after any error but `not_found`. An open now states the client's format level, and an earlier client gets `not_found`, with the reason.

## What a frame's slice costs

`benchmarks/frames.py`, seeds 5601 to 5603: oblique 512² slices of cached extents, from six nodes over TLS, on ten cores of a busy machine.
Each of 12 pairs of scans has its own placement, and gives the median of 15 turns. The frames' pixels were checked against the 3-D scan's.

| Against a 3-D scan | CPU | Wait |
|---|---|---|
| A frame of ten: median | 0.997 | 1.015 |
| Its range | 0.93 to 1.07 | 0.95 to 1.10 |
| A second 3-D scan: range | 0.91 to 1.17 | 0.94 to 1.12 |

So the target of 5% is met at the median, and single pairs differ no more than two 3-D scans do. Each run's first pair took three to five
times the CPU of the others, on all three scans alike. We did not look for the cause.

## Many frames

One run each, with three nodes on three shared cores.

| Input | Ingest | Export |
|---|---|---|
| `.nii.gz`, 600 time points of 64 × 64 × 33 | 1.4 s | 2.4 s |
| OME-TIFF, 400 frames in 8,000 pages | 0.4 s | 0.4 s |
| 16,384 frames of 8 × 8 × 2 | 2.2 s | 19.9 s |

An export takes frames one at a time, at 1.2 ms or more each. Overlapping them would help only scans of thousands of tiny frames.

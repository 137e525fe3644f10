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

## The port to 0.8.0

The feature was written beside 0.6.0 and left out of 0.7. The figures below are from then, and were not measured again. Since then the code had gained rules that assumed one frame.

| Clash | What would have happened | Now |
|---|---|---|
| A long read's watch | It looked ahead in frame 0 only, and would make a lost extent of any frame again from frame 0's | Each pass names its frame, and an export plans all its frames before it reads |
| `import` wraps its source | The wrapper could not select a frame | It forwards that |
| `import` compares planes' checksums | Every 4-D scan would differ from its own files | It sees a scan as its planes in raw order. A series that gains a time point has then grown, by the rule for slices |
| `import` takes no `--time` for `--time 0` | It skipped a whole file as stored, if its first time point was. We found that by hand, after the ported tests had passed | A candidate with more frames is never the same |
| Python's second read | It would have read the last frame in every frame's place | Each piece keeps its frame |
| A backup's displaced descriptions | 0.7.2 would take them for 3-D | They are spelt as records are |
| An export's checksum of its values | One frame would be compared with the sum of all, and lose its unit | All frames are summed |

The level is checked twice. The client refuses at once on the level that `ingest.begin` reports, which an earlier node leaves at 1. The commit checks the catalog's own settings.

A client of 0.7.2 that was told `not_found` would try `--replace` for ever: it expects a free name, loses the commit to a rival, and looks again. So a commit that does not repeat the level
cannot replace frames. For version 1 nobody can have an earlier version open, so that open fails as `invalid`, and an earlier backup then fails aloud. Leaving such scans out of an earlier client's listing
would let its backup take them for removed, so they are listed with no size.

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

# Time points and channels in one version

**State: the command compiles, and none of this has been run.** The choices below rest on reading the code, not on measurements.

## The design

A frame is the 3-D array of one time point and one channel. Its number is `time * channels + channel`, and a version has at most 16,384.
Its extents and cubes follow those of the frame before ([storage-design.md](storage-design.md)), so stores, repair and audits see only more extents.

| Question | Answer | Why, and what we turned down |
|---|---|---|
| How does a kernel learn the frame? | `Shape::frame` moves `Grid::first` | Levels already work so. Stacking frames along z would let interpolation and halving cross between them |
| On the wire | 16 more bytes after a cut's `kept`, only past frame 0 | 3-D requests stay the same bytes, and an older node refuses the longer form |
| Cubes | One frame's tables, and a division past frame 0 | Tables for each frame would make a look-up linear in the frames |
| How many cells? | At least those of a cube of as many extents | By slice size alone, 1,000 small frames would all lie in one cell |
| Resume and shares | Layers are numbered through all frames, and a pass stays in one | A draft's progress keeps its stored format |
| Checksums | The CRC is of the frames in turn. The digest adds both counts if there are several frames | Digests of 3-D scans stay |
| Release 0.5 | Records and commits spell the type as `uint16 in frames (release 0.6)` | It ignores unknown fields, and would commit or back up frame 0 as the whole scan. It refuses an unknown type |
| Sources and sinks | `select_frame`, which fails by default | A sink written for 3-D scans then refuses, and cannot drop frames |
| Readers | Each frame is opened as `--time` and `--channel` open it | One piece of code serves all formats. But it opens the input twice for each frame, which is quadratic for DICOM headers and gzip streams |
| Frames one plane deep | They still need a choice | They may well be slices under a wrong label |

## Targets

| Target | Result |
|---|---|
| A frame's slice within 5% of a 3-D scan's | Not measured |
| 30 frames a second in a loop of 20 phases | The viewer is not started |
| 15 frames a second for three channels | The same |

# Joining the 3-D view to the data path

This is a design, written before it is built. [The kernels](rays-on-the-grid.md) exist, and [slices go by the cube](cubes.md). `tests/render/stage.h` does both ends in one thread.

## The request

`render::resolve` makes a `RenderRequest` on the client. It is about 650 bytes of plain numbers, and has no code for the wire yet: write its fields one by one, since it has padding. An order's parameters are that and the shape.
Both ends call `Scene::make`, which takes untrusted values. Cubes are named as a slice's are, with `scene.division()` and `scene.grid()`. **Never divide them into parts**: the bytes depend on the cubes.

## The client

1. `Picture::cubes` is the split, in depth order. Ask each of a holder that has all of it.
2. `Picture::add` merges. It takes duplicates and overlaps, and `owed` gives the cells to ask of another node.
3. The job ends at `whole`, which can come while asks for hidden cubes are out. Cancel those. `awaited` is the cube to hedge, since all behind it wait.
4. `finish` takes 4 to 13 ms at 1024², in one call. The folds take 3 to 19 ms in all, and one `add` may release many. Both are too long for an engine that also serves slices.

Ask for all cubes at once. `was_hidden` lets the next frame hold some back until `awaited` reaches them. That is worth it when zoomed into an opaque scan, and not for a whole head.

**A rendering has no tiles.** Where a slice falls back to extents, a rendering must name the cube and some of its cells. That covers striped second copies, layouts without cubes, and handovers. Today's ask has no cells, so it needs them.
An extent's layer is up to about 0.1 MB at two phases, and a divided cube takes 6 to 10 times the bytes. Nodes of 0.7.2 cannot render at all.

## The node

`CubeWork` pins a cube's extents, and cuts what has come after 3 ms. A rendering must do neither:

- A cube is up to 1,728 extents, or 80 MB, and 20 to 80 ms of CPU. `Caster` takes one extent at a time in its own order, so unpin each at once, and end a turn between two. An extent takes 10 to 50 µs, and about 0.5 ms at 4 pixels a voxel with half steps.
- A part of a cube comes by the extent. So wait for reads, and decline only what the node lacks. The cells must be chosen before the first cast.
- Read ahead along `Caster::extents`, less those that `Scene::is_clear` rules out. `next` passes over hidden ones without reading them.
- Lease `Caster::bytes_for`. By our count it is 2 to 20 MB in ordinary views, and at most 128 MiB.
- **A piece is often over `kMaxBlobBytes`.** The mean was 0.06 to 0.14 MB with 46 to 64 cubes, and a deep zoom into one cube is the whole frame. Send it in several answers, and join them before `add`.

One cube is one thread's work, and level 2 of a 60 GB scan has only 27. Rays are independent, so bands of rows could share a cube among threads with no change to the definition. We estimate that the targets do not need it:
777³ is 110 to 390 ms of CPU, so the busiest of 24 nodes, with a tenth of that, and the client would take 35 to 65 ms.

## What a node keeps

Neither is stored, audited or repaired, and both go with the version.

| | Key | Size for 60 GB | Made |
|---|---|---|---|
| `Bounds` | Version and extent | 12 MB in all. It must outlast the extent in the cache, so that air is read once | By `bounds_of`, when a rendering first decodes the extent. `Packer` nearly has them already |
| `Peaks` | Version, frame, cube, cells, level, and the sign of `scale` | Under 1 GB in all at level 2, and 7.5 GB at level 1, before coding | By `PeakFinder`, from bulk reads that leave the cache alone. It holds 4 bytes for each voxel of the cube's level |

A first maximum of a huge scan takes seconds, which the 2 s rule for silent nodes must allow. `Scene::make` limits rays and samples, but not the extents behind peaks, so admission must count `Picture::cubes`.
If restarts make that wait common, peaks are blobs and can join the disposable copies on disk.

## The viewer

- While it moves, halve the picture and use whole steps. The reply should say so, and name the level.
- A click needs no depth in the pieces. A slice of one row along the pixel's ray gives its values, and the curve gives the point where it turns opaque, or its brightest.
- `src/render` has not been built as WebAssembly. The gateway can fold, and send a picture.

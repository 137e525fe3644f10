# Tiles in the browser

**The problem.** The gateway merged, and sent raw pixels at screen size. At 50 Mbit/s and 30 ms, a 512² CT took 3.4 MB a frame
and ran at 1.6 frames a second, where the native client moves 153 kB. `journal/runs/viewer.md` has today's figures.

## One decoder

`src/geometry` is compiled to WebAssembly (486 kB, 143 kB gzipped). A decoder in TypeScript would also have needed the tiles'
shapes, slabs' partial results and the sampling kernel, since a deep zoom sends whole extents. Highway 1.0 has no doubles in
WebAssembly, so the module finds rows with the integer code that vast planes already used. The build calls clang directly,
since a second CMake project with a toolchain file would have been more than these 20 files need.

The WebSocket is in the worker, so the page never touches a tile. Each sign-in has its own worker, and signing out ends it:
no list of things to clear can then miss the cache.

## Four qualities, planned by the page and chosen by the worker

The page knows the geometry and the worker knows the link. So the page sends four requests for each view (exact, one pixel a
voxel, a half, a quarter), and the worker picks. A coarse preview is fewer pixels and not a forced level: the usual rule still
picks the level, so a thin stack's slices are never blended.

Requests are rounded to the cut's fixed point. Otherwise scrolling back reaches a plane that differs in the last bit, and misses the cache.

## Enlarging stored slices

At rest an enlarged slice could be asked for again at the screen's pixels, as an oblique one is. For a stored slice that would be
megabytes on a dense screen, after every notch of the wheel, for voxels that the browser has already. Leaving it to the canvas
blends greys after the window, which is not the slice's definition. So the module cuts the exact slice from the 2-D
voxels, with the nodes' own steps: 31 ms for 2048² in Node, and the same CRC as the reference. A slab cannot be enlarged so, because the maximum of
interpolated planes is not the interpolation of a maximum.

## Interrupting an exact slice

An exact peak slice holds a 50 Mbit/s link for 0.78 s. Asking for it in bands needs nothing of the gateway, but a slab's samples
are resolved for each request, and a deep zoom would send an extent once for each band. A `cancel` message has neither fault. With it,
single steps, each of which interrupts an exact slice, wait a median of 47 to 63 ms.

## Measuring the link

It took three tries. Screenshots and the benchmark showed the first fault, and a test the second.

| Rule | What went wrong |
|---|---|
| Time the parts after a slice's first, and believe the best of six samples | Small slices gave almost no samples. At 2.4 Mbit/s the panes were "Out of date" and never went coarse. Three frames in a run on the large scan were four times too large, probably after a burst, and its p99 was 412 to 464 ms |
| Also time slices of one part; believe the second best of eight. The large scan's p99 fell to about 200 ms | The gateway ends a part where a node's answer ends, so a 41 kB slice came as 39 kB, untimed, and 2 kB |
| Also time the first part of any slice under 128 KiB | Kept |

Time that the worker spends merging is left out, so a slow CPU is not taken for a slow link. The first part of a large slice is not
timed either: it waits for the cluster, which would make peak slices coarse at 1 Gbit/s.

Requests are held back until the bytes in flight fall to a round trip's worth and 15 ms. When four panes asked for 62 CT slices a
second, the link gave 46, with a median wait of 122 to 130 ms.

## Peak slices

With the machine's load average at 24 to 29, runs gave 13.7 to 15.5 a second; at 32 to 54, from 6 to 15. The first guess was that
`putImageData` was slow. Alone it draws five million pixels in 16 ms, and `ImageBitmap`, `desynchronized` and
`willReadFrequently` gave 14 to 16. The page did draw twice for each slice, once for the crosshair, and no longer does.
Reusing evicted slices' memory could save up to 9 ms a slice. It was not tried, since a pane may still shade an evicted slice again.

## On an idle machine

We had blamed the misses on other work, and an idle 32-core guest with AVX2 bore that out with no change to the viewer. Peak slices gave 15.5 a second
in three runs, with a p99 of 139, 187 and 154 ms. The slowest of 18 links opened in 0.81 s.

`tenth` with 30 viewers behind three gateways, with TLS, overloaded that guest in four runs of four. We looked for work that only gateways cause on the
nodes, and found none. These are milliseconds of CPU for a slice:

| Viewers | Nodes | Viewers' own | Gateways | Cores busy | p99, ms |
|---|---|---|---|---|---|
| 30, direct | 41.9 | 12.2 | | 25 | 71 |
| 20, behind gateways | 42.0 | 12.5 | 11.0 | 20 | 46 |
| 25, behind gateways | 41.7 | 12.8 | 11.3 | 26 | 71 |
| 30, behind gateways | 47.9 | 14.9 | 11.9 | 30 | 4,072 |
| The same with no TLS | 41.6 | 9.3 | 8.3 | 28 | 271 |

So 30 viewers need 31 of the 32 cores, and the backlog then costs more reads. A gateway's time is mostly ciphers and copies. The largest cost is the
nodes' cut, whose AVX-512 kernels this guest could not run.

Eight stalled viewers seemed to raise the others' p99 by 14 to 27%. The benchmark had spaced all its viewers evenly over a period, with the stalled ones last,
so the others asked within half of it. With the same times on both sides, the p99 was 25.7 ms beside them and 28.3 alone.

## Testing a slow link

The test of coarse previews slowed a proxy, and failed once on two cores: a browser that is kept waiting sees a burst, and measures a faster link. Now
the worker's clock advances only with the bytes that it receives, and the proxy holds the exact slice back until the preview has been painted.

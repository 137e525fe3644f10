# Kernel performance

This page gives the CPU time of planning, cutting, coding and merging, without sockets or disks.

All figures are from 32-vCPU AMD EPYC guests. The vCPUs are hardware threads of a shared host, whose other tenants change the speed of memory.

## A peak slice

    build/benchmarks/kernel_bench --threads 8 --pool-mib 2048 --seconds 0.4 peak

Each thread plans slices, deals cubes of their extents among 24 nodes, cuts batches of 56 from random places in a pool of huge
pages, and merges each batch into one of four images. Planning includes each node's check of the request. Cutting includes
coding the tiles, and merging includes decoding them.

On a Zen 5 that was busy with other work, an oblique slice of 2560 × 2048 pixels took **0.4 ms to plan, 16.5 ms to cut and 3.5 ms
to merge**. That is one run. Others, with more threads busy, took 15 to 19 ms to cut. [The journal](../kernel-overheads.md) says what each part costs.

Where a slice has pieces, each plane is then cut and merged by the cube too, and reported in a second row. [The journal](../pieces.md) has those times.
`--scan FILE --dims X,Y,Z` fills the pool from a file of raw voxels.

## Slices and slabs, with every core busy

    build/benchmarks/kernel_bench --threads 32 --pool-mib 2048 --seconds 0.4 [--target avx2] [CASE...]

This table is one run on a Zen 5, in batches of 32 single extents. The tables after it are single runs on a Zen 4. They all predate
[the latest tuning](../kernel-overheads.md), so the kernels are somewhat faster than they show.

Unless the table says otherwise, a case is 2560 × 2048 trilinear pixels of the `uint16` phantom, one voxel apart, in random
orientations and wholly inside the scan. Other types use random voxels. Times are mean CPU milliseconds for one image.

| Case | What | Extents | Plan | Cut | Merge | All, AVX-512 | All, AVX2 |
|---|---|---|---|---|---|---|---|
| `peak` | 2560 × 2048, oblique | 8,301 | 0.35 | 18.2 | 5.5 | 24.0 | 29.9 |
| `axial` | Constant z | 5,712 | 0.50 | 11.4 | 3.0 | 14.9 | 21.4 |
| `coronal` | Constant y | 5,712 | 0.49 | 13.6 | 3.1 | 17.2 | 24.3 |
| `sagittal` | Constant x | 5,712 | 0.50 | 11.6 | 3.0 | 15.0 | 21.7 |
| `seam` | Constant z, on the seam between extents | 5,712 | 0.49 | 11.1 | 3.0 | 14.5 | 20.9 |
| `lattice` | Through voxel centres, at 45° | 5,712 | 0.96 | 19.2 | 3.5 | 23.6 | 30.6 |
| `nearest` | Oblique, `nearest` | 8,310 | 0.34 | 14.3 | 5.2 | 19.9 | 24.3 |
| `noise` | Oblique, random 16-bit voxels | 8,349 | 0.36 | 26.6 | 6.1 | 33.1 | 36.8 |
| `uint8` | Oblique | 8,311 | 0.35 | 17.4 | 4.9 | 22.6 | 29.2 |
| `rgb8` | Oblique | 8,334 | 0.36 | 50.5 | 11.7 | 62.6 | 74.5 |
| `float32` | Oblique | 8,342 | 0.35 | 49.7 | 11.2 | 61.3 | 74.1 |
| `512` | 512 × 512 | 453 | 0.04 | 0.96 | 0.27 | 1.3 | 1.5 |
| `1024` | 1024 × 1024 | 1,713 | 0.10 | 3.7 | 1.1 | 4.9 | 6.0 |
| `4k` | 3840 × 2160 | 12,947 | 0.52 | 29.3 | 9.1 | 38.9 | 46.0 |
| `zoom-4` | 4 pixels a voxel each way | 565 | 0.06 | 7.3 | 3.4 | 10.8 | 16.8 |
| `zoom-100` | 100 pixels a voxel; the client cuts | 7 | 0.02 | 0.15 | 6.9 | 7.1 | 10.0 |
| `step-3` | 1024 × 1024, step 3, at level 0 | 14,639 | 0.60 | 24.7 | 3.7 | 29.0 | 30.8 |
| `step-12` | 256 × 256, step 12, at level 0 | 12,835 | 0.96 | 11.0 | 1.8 | 13.8 | 14.4 |
| `step-100` | 32 × 32, step 100, at level 0 | 1,024 | 0.04 | 0.69 | 0.14 | 0.87 | 0.96 |
| `row` | 4096 × 1 | 196 | 0.02 | 0.24 | 0.04 | 0.29 | 0.31 |
| `column` | 1 × 4096 | 196 | 0.09 | 0.26 | 0.08 | 0.43 | 0.47 |
| `slab-max` | 1024 × 1024 × 32, oblique | 2,902 | 0.41 | 60.0 | 10.0 | 70.5 | 95.5 |
| `slab-mean` | The same, mean | 2,905 | 0.41 | 65.6 | 13.4 | 79.4 | 110.2 |
| `slab-axial` | 1024 × 1024 × 32, constant z | 2,312 | 0.24 | 49.6 | 6.3 | 56.1 | 81.3 |
| `slab-float-mean` | Oblique `float32` mean | 2,894 | 0.41 | 163.1 | 51.6 | 215.1 | 297.7 |

A peak slice takes 3.5 ns a pixel to plan and cut, and 1.1 to merge; with AVX2, 4.4 and 1.3. The target of 4 ns is met only with AVX-512 on this
processor: a Zen 4 takes 4.8.
The cut waits for memory: [the journal](../bricks.md) has the attempts, and other processors.

A 32-sample maximum slab costs half as much as 32 slices.

The long-step cases cost about 1 to 2 µs for each extent, however few pixels it gives. Ask for the automatic
[level](../../docs/slice-definition.md#levels) to read fewer extents.

The instruction set is chosen when the program starts: AVX-512 with VBMI2 and GFNI, plain AVX-512, AVX2, SSE4, or portable code.

## Beside VTK

    peers-vtk/bin/python benchmarks/peers/vtk.py build/benchmarks/kernel_bench --cores 32

The script says how to install VTK. Both keep all 32 cores busy, each core with its own slices of a volume in RAM, in the
same run. Times are CPU milliseconds.

| 1024 × 1024, oblique, trilinear | VTK 9.7.0 `vtkImageReslice` | Plan and cut | With the merge |
|---|---|---|---|
| Slice | 98 | 5.3 (18 times less) | 6.7 (15 times less) |
| 32-sample maximum slab | 1,959 | 97 (20 times less) | 110 (18 times less) |

## Coding

    build/benchmarks/codec_bench [FILE --dims X,Y,Z --type TYPE]

The head CT is `matrix.dat` inside `Cranium.inv3` of Debian's `invesalius-examples`: `int16`, 256 × 256 × 108. Rates are for one
thread with AVX-512, in GB of voxels a second.

| | Phantom | Head CT |
|---|---|---|
| Oblique tiles, times smaller than their pixels | 2.29 | 2.39 |
| Blobs, times smaller than their extents | 2.03 | 2.48 |
| Blobs, times smaller than the scan (extents overlap) | 1.86 | 2.26 |
| Extents in a node's cache, times smaller than their voxels | 1.77 | 1.62 |
| Encode blobs | 4.2 | 3.7 |
| Decode blobs into a node's cache | 6.2 | 6.3 |
| Decode blobs for export | 5.1 | 4.3 |
| Halve a level | 8.6 | 17.1 |
| Halve a level of labels | 1.5 | 1.5 |

The reference makes the phantom at 5.3 GB/s, and checks a peak slice of it in 21 ms.

## arm64

`scripts/test-arm64` builds the kernels' tests for NEON and runs them under qemu. They give the same bytes as on
x86-64. Speed on arm64 has not been measured.

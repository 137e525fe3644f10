# The release on one machine

0.8.0 beside 0.7.2 (dbc9d368), on a 32-vCPU AMD EPYC guest without AVX-512 that ran nothing else. TLS was on, and the disks' files were in memory, since [one real disk cannot stand in for 192](cubes-on-one-machine.md#peak-slices).
Cells list each run, and times are in ms. No slice was wrong or failed with an error.

The manual's rows for one viewer and for a gateway's core are of [9ab75e17](cubes-on-one-machine.md), and those for growth are of [2ed681ab](what-0-8-costs-on-one-machine.md). They were not timed again.

## At and past capacity

    benchmarks/one_machine.py PROGRAM DIR --only busy capacity

The program is that of 1cf13a40, before [the last tuning of the cut](../tuning-the-cut.md). The host took a fifth of the time in its third turn, which is void, and at most 1% in the others.

| | 0.7.2 | 1cf13a40 |
|---|---|---|
| **`busy`: 70 viewers** | | |
| On time, of about 11,540 | 5,540, 5,967, 6,692 | 6,051, 6,036, 2,684 |
| CPU a slice | 57.6, 53.6, 48.9 | 54.0, 54.5, 80.5 |
| The nodes' part | 40.5, 37.6, 34.5 | 43.0, 43.4, 62.6 |
| The clients' part | 13.8, 13.1, 11.9 | 8.4, 8.5, 12.5 |
| Disk reads a slice | 21, 16, 22 | 35, 35, 44 |
| **`capacity`: from 20 viewers to 50 in ten steps** | | |
| p99 at 344 slices a second | 30, 28, 27 | 24, 21, ∞ |
| At 430 | 35, 38, 33 | 38, 33, ∞ |
| At 469 | 52, 38, 47 | 63, 65, ∞ |
| At 531 | 268, 168, 139 | 207, 191, ∞ |
| At 578 | ∞, ∞, ∞ | ∞, 147, ∞ |
| Late or dropped in the whole ramp | 2,842, 1,845, 1,963 | 2,117, 1,793, 11,152 |
| CPU a slice | 54.3, 52.0, 51.3 | 53.1, 51.7, 76.8 |

The overload's [131 reads a slice](cubes-on-one-machine.md#peak-slices) are gone, and as many slices are on time as with 0.7.2. Capacity is the same within one step, since the CPU a slice is: 32 vCPUs over 53 ms are 600 slices a second.
Each step is scored on only 2 s.

## Ordinary scans

Each turn of a0efed13 ran `benchmarks/features/two_builds.py --measure` on eight scans at once, each on four cores and in its own network namespace. The builds and the ways gave the same pixels.
Unlike [the last time](cubes-on-one-machine.md#inputs-that-nobody-tuned-to), scans had their default width. The tests' `Cluster` had turned that off.
Cells are the geometric mean over 15 images of new over old, in each turn. The host took 3% of the time in the new build's second turn.

| Scan | CPU | Python | C++ | HTTP | Command | Bytes |
|---|---|---|---|---|---|---|
| Small CT | 0.87, 0.91, 0.96 | 0.99, 1.08, 1.07 | 0.95, 1.05, 1.05 | 0.90, 0.99, 0.85 | 0.86, 0.83, 0.80 | 0.85, 0.85, 0.87 |
| Deep CT | 1.02, 1.07, 0.95 | 0.97, 1.03, 0.92 | 1.02, 1.01, 0.89 | 0.82, 0.90, 0.86 | 1.05, 1.02, 0.98 | 0.93, 0.92, 0.92 |
| 8-bit MR | 0.99, 1.07, 0.99 | 0.98, 1.04, 0.94 | 1.03, 1.08, 0.99 | 0.83, 0.82, 0.85 | 0.98, 0.94, 0.92 | 0.86, 0.86, 0.86 |
| `float32` MR | 0.87, 0.90, 0.84 | 0.94, 0.96, 0.91 | 0.91, 0.95, 0.87 | 0.88, 0.91, 0.96 | 0.89, 0.93, 0.90 | 0.94, 0.92, 0.94 |
| 16-bit MR | 0.96, 0.87, 0.82 | 1.04, 0.99, 0.92 | 0.85, 0.96, 0.81 | 0.86, 0.83, 0.75 | 0.83, 0.83, 0.84 | 0.91, 0.87, 0.87 |
| `uint32` atlas | 0.94, 1.00, 0.90 | 0.96, 1.04, 0.92 | 0.97, 1.01, 0.90 | 0.86, 1.01, 0.77 | 0.94, 1.00, 0.92 | 0.95, 0.99, 0.96 |
| Colour | 0.88, 0.95, 0.97 | 0.95, 1.03, 1.06 | 0.87, 1.00, 0.92 | 0.84, 0.93, 0.91 | 0.80, 0.93, 0.90 | 0.95, 0.96, 0.96 |
| Phantom of 1.9 GB | 0.98, 1.05, 0.92 | 0.95, 1.01, 0.87 | 0.93, 0.99, 0.86 | 0.76, 0.86, 0.84 | 0.95, 0.97, 0.92 | 0.98, 0.98, 0.97 |

Thirteen of the 720 cells were over 1.1 in all three turns. Of those, these had a median of 1.2 or more:

| Scan | Image | 0.7.2 | Ratio |
|---|---|---|---|
| Small CT | 1:1, and the same by nearest, from Python and C++ | 0.9 to 1.4 | 1.26 to 1.41 |
| Small CT | Axial maximum from Python; axial mean from C++ | 9.3; 12.4 | 1.29; 1.21 |
| 16-bit MR | Curved from C++; oblique from Python | 2.3; 2.1 | 1.55; 1.50 |
| Deep CT | 1:1 from Python; its CPU | 1.2; 2.5 | 1.24; 1.19 |
| 8-bit MR | 16:1 from C++; the CPU of a sagittal slice | 1.9; 2.5 | 1.33; 1.21 |

### Why some are slower

**Pieces cost a small slice more than tiles.** Three gateways took turns for each cut on a busy Zen 5: one on 0.7.2, and two on one new cluster, of which one asked only for tiles.
With pieces, the nodes took 1.11 to 1.25 times 0.7.2's CPU for the deep CT's axial, oblique, sagittal and 1:1 slices. With tiles they took 0.98 to 1.07. Such a slice has a few hundred extents, so there is little bookkeeping for cubes to save.

We tried asking for those slices by the extent ("Trial: ask for small slices by the extent"). Cells are the wait with pieces over that with tiles, as medians of 100 cuts by turns from Python.

| | Axial | Oblique | Sagittal | 1:1 | Nearest |
|---|---|---|---|---|---|
| Deep CT, on loopback | 1.02 | 1.16 | 1.08 | 0.96 | 0.97 |
| The same, capped at 1 Gbit/s | 0.73 | 0.99 | 0.92 | 0.88 | 0.96 |
| 8-bit MR, on loopback | 1.18 | 1.03 | 1.09 | 0.99 | 1.04 |
| The same, capped at 1 Gbit/s | 0.67 | 0.89 | 0.72 | 0.90 | 1.01 |

Pieces lose at most 0.3 ms on loopback. They have fewer bytes, so at 1 Gbit/s they gain up to 1.2 ms. We kept them.

**The two smallest scans lie on fewer nodes.** They have 15 and 9 MB, so [their width](../narrow-scans.md) is less than the six nodes that they had, and fewer threads cut them. That is our guess for their slabs and reformats, which have no pieces.

### Ingests, exports and boxes

These are the rows of `benchmarks/features/run.py`, with TLS, the default width and new sizes. The small scan is 203 × 171 × 149, and the large one 1277 × 1049 × 613.

| | Way | 0.7.2 | a0efed13 |
|---|---|---|---|
| Small ingest | Command | 243, 206, 194 | 146, 148, 122 |
| | C++ | 174, 132, 165 | 94, 108, 111 |
| | Python | 156, 157, 141 | 113, 89, 120 |
| Small export | Command | 89, 90, 87 | 73, 75, 76 |
| | C++ | 25, 22, 22 | 20, 21, 23 |
| | Python | 18, 18, 17 | 16, 15, 17 |
| Box of 71 × 59 × 67 | Command | 70, 74, 81 | 58, 53, 57 |
| | C++ | 1.4, 1.6, 1.5 | 1.8, 1.7, 1.6 |
| | Python | 1.6, 1.3, 1.6 | 1.8, 1.8, 1.7 |
| Large ingest | Command | 887, 882, 862 | 817, 838, 829 |
| | C++ | 828, 842, 810 | 779, 800, 772 |
| | Python | 1,281, 1,309, 1,158 | 1,161, 4,043, 1,158 |
| Large export | Command | 1,154, 1,190, 1,142 | 1,071, 1,292, 1,088 |
| | C++ | 1,111, 1,129, 1,077 | 1,042, 1,290, 1,066 |
| | Python | 1,067, 1,159, 1,089 | 985, 1,074, 1,029 |
| Box of 1100 × 900 × 500 | Command | 699, 754, 706 | 686, 711, 695 |
| | C++ | 465, 443, 450 | 408, 476, 456 |
| | Python | 404, 406, 415 | 375, 420, 371 |

The ingest of 4 s was in the turn that the host disturbed. We did not trace it. Boxes and exports by HTTP were not timed.

## The browser, heavy readers and small series

These are of b7842973 alone. `browser.py` had 12 cores, `home.py` 8 and `heavy_readers.py` 12, all at the same time. An earlier trial had run out of time, and may have left 24 idle nodes running.
[The manual](../../docs/performance.md#the-browser-and-the-gateway) has each run's main figures, and these are the rest.

| | Each run |
|---|---|
| Peak slices at 1 Gbit/s: p50 | 94, 91, 93 |
| The same scan at 50 Mbit/s: p50 | 40, 40, 40 |
| A CT at 20 Mbit/s: until all four panes are exact | 1,293, 1,118, 1,198 |
| Its 98 MB of slices, s | 42, 42, 45 |
| A viewer's p50 alone; beside slabs; beside projections | 5.0, 4.1, 4.1; 4.7, 4.7, 4.5; 4.6, 4.5, 4.4 |
| Slabs a second; projections | 3.7, 3.5, 3.5; 1.1, 1.1, 1.1 |
| CPU for a small series: `import`; the nodes; etcd | 67, 69, 70; 62, 59, 63; 52, 47, 54 |

The CT's first picture took a median of 596 ms when it was last timed, on another guest, and 750 here. The two builds did not take turns, so we cannot say whether the code is slower.

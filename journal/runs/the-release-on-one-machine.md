# The release on one machine

0.8.0 beside 0.7.2 (dbc9d368), on a 32-vCPU AMD EPYC guest without AVX-512 that ran nothing else. TLS was on, and the disks' files were in memory, since [one real disk cannot stand in for 192](cubes-on-one-machine.md#peak-slices).
Cells list each run, and times are in ms. No slice was wrong or failed with an error.

The manual's rows for one viewer and for a gateway's core are of [9ab75e17](cubes-on-one-machine.md), and those for growth are of [2ed681ab](what-0-8-costs-on-one-machine.md). They were not timed again.

## Calm, and with small caches

    benchmarks/one_machine.py PROGRAM DIR --only calm archive

| | 0.7.2 | cae9ffef |
|---|---|---|
| **`calm`: 20 viewers** | | |
| Time that the host took, % | 0.9, 0.8, 0 | 10.3, 0.7, 0 |
| p50 | 14.0, 14.0, 13.0 | 12.0, 9.7, 9.3 |
| p99 | 25.7, 25.7, 22.4 | 53.9, 20.0, 19.0 |
| Longest wait | 40, 36, 29 | 112, 37, 36 |
| Dropped, of 4,560 with the warm-up | 0, 0, 0 | 13, 0, 0 |
| CPU a slice | 53.7, 51.9, 48.5 | 54.8, 50.6, 48.6 |
| The nodes' part | 38.4, 36.8, 34.6 | 42.9, 39.9, 38.6 |
| The clients' part | 11.3, 11.3, 10.5 | 8.1, 7.4, 6.9 |
| Disk reads a slice | 20, 17, 17 | 19, 13, 13 |
| **`archive`: 16 viewers, none late** | | |
| Time that the host took, % | 3.0, 0.2, 0 | 1.4, 0.4, 0 |
| p50 | 14.8, 13.5, 13.0 | 10.4, 10.0, 9.4 |
| p99 | 33.9, 26.9, 25.3 | 70.9, 25.6, 23.6 |
| Longest wait | 49, 47, 44 | 144, 53, 48 |
| CPU a slice | 62.7, 58.2, 56.6 | 62.9, 59.8, 59.3 |
| The nodes' part | 46.8, 43.4, 42.3 | 51.2, 48.6, 48.6 |
| The clients' part | 11.6, 10.7, 10.3 | 7.7, 7.4, 7.0 |
| Disk reads a slice | 229, 206, 198 | 181, 171, 166 |

By medians, a slice takes 0.97 of 0.7.2's CPU when calm, and 1.03 in `archive`. Without AVX-512 a node [cuts tiles, pastes them and reads them back](../pieces.md#not-done), which costs what the client saves.
We did not trace the p99 of 71 ms. At 16 viewers, `archive` makes under half of the 400 reads a slice that the scenario is meant to have.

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

## Beside slow clients and bulk readers

[The manual](../../docs/performance.md#beside-slow-clients) has every round of `isolation.py --rounds 3`, with `tenth --seed 77113 --seconds 11`. The program was that of 19598520, in which `cache.drop` did nothing, so all replays began warm.
The host took 0.1% of the time in the direct trial, and 5% in the gateway's. That is known only for each whole trial, so it does not prove what disturbed the last round, where the slow link's p99 was 1.74 times that alone.

Two bulk readers raised the p99 by 30 to 44%, or 7 to 10 ms. They decode on the viewers' own machine, at the same priority, so this trial cannot tell their work from the nodes'. Separate machines could.

## Beside TensorStore

`benchmarks/peers/tensorstore_zarr.py --side 1280` ran by turns with cae9ffef, on four cores of a busy Zen 5 guest. The peer only fetches.

| Motion | CPU: TensorStore | Microtome | Median wait: TensorStore | Microtome |
|---|---|---|---|---|
| Scrub | 18.1, 19.3, 22.9 | 14.0, 15.1, 16.3 | 17.1, 14.8, 13.9 | 6.7, 5.8, 6.7 |
| Rotate | 13.4, 22.6, 25.4 | 17.1, 16.3, 17.6 | 12.3, 14.0, 15.5 | 9.8, 7.2, 6.2 |
| Jump | 300, 295, 317 | 52, 50, 52 | 232, 140, 170 | 29, 21, 20 |

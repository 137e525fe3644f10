# Cubes on one machine

On a processor without AVX-512, [cubes](../cubes-on-the-wire.md) cut the median wait by a quarter to a third, and the client's CPU by a third. The nodes took more, so the total did not fall.
Under overload the new code did worse than the release. No cause of a loss below was traced.

## Method

0.7.2 (dbc9d368) and 9ab75e17 ran by turns, three times each, on a 32-vCPU AMD EPYC guest. **It had no `avx512_vbmi2`, so the ring kernel never ran.**
The new commit has all of 0.8's changes, so these runs do not isolate cubes. TLS was on, and the disks were in memory unless a heading says otherwise.

    benchmarks/one_machine.py PROGRAM DIR --only calm alone archive busy gateway

Cells list each run, and times are in ms. No slice was wrong or failed with an error. The host took 2.1% of the time in 0.7.2's first `archive` in memory, and at most 0.4% in the others.
`calm`, `alone` and the real disk ran on one guest, and the rest on a second. There, four idle clusters of the last section may have stayed running beside both builds.

| Target | Measured, by medians | Verdict |
|---|---|---|
| 0.65 of the CPU a slice, warm | 1.03 | Missed |
| 0.70 in `archive` | 0.95 | Missed |
| An idle slice in 5 ms | 7.5, from 11.5. It is one moving viewer's, with disk reads and ingests | Missed |
| No worse a p99 | 20.5, from 24.7 | Met below overload |
| Disk reads back near the release's | 15 for 17 when calm, but 55 for 32 through a gateway and 131 for 22 in overload | Met in part |
| 1.5 times the viewers | 0.89 of the timely slices in overload. No ramp was run | Missed |
| 20 peak viewers for a gateway's core | 8.4, from 7.0, at 15 slices a second | Missed |
| No input gets slower | Some small images do | Missed |
| At most 10% more bytes | 0.57 to 1.04, but 1.15 and 1.24 for two strips of under 4 kB | Met but for those |

## Peak slices

| | 0.7.2 | 9ab75e17 |
|---|---|---|
| **`calm`: 20 viewers, none late** | | |
| p50 | 14.2, 13.9, 13.6 | 10.2, 9.9, 10.4 |
| p99 | 24.7, 25.2, 23.4 | 20.5, 19.0, 21.2 |
| CPU a slice | 54.4, 51.5, 51.4 | 53.0, 51.4, 55.5 |
| The nodes' part | 38.9, 36.5, 36.6 | 41.8, 40.7, 44.2 |
| The clients' part | 11.5, 11.3, 11.1 | 7.6, 7.3, 7.7 |
| Disk reads a slice | 21.2, 17.3, 16.8 | 16.0, 15.2, 15.4 |
| **`alone`: one viewer, 162 slices** | | |
| p50 | 10.3, 11.8, 11.5 | 7.5, 6.8, 7.6 |
| p99 | 24.3, 25.2, 18.5 | 21.3, 13.5, 16.7 |
| The client's CPU | 9.7, 10.8, 10.6 | 6.9, 6.4, 6.6 |
| Disk reads a slice | 203, 202, 202 | 193, 193, 191 |
| **`archive`: 16 viewers, none late** | | |
| p50 | 15.2, 13.3, 14.3 | 9.8, 10.5, 9.2 |
| p99 | 43.0, 26.4, 28.9 | 24.4, 29.5, 23.8 |
| CPU a slice | 66.5, 57.7, 61.6 | 58.4, 60.4, 55.3 |
| The nodes' part | 49.7, 43.3, 46.6 | 47.5, 49.4, 45.1 |
| The clients' part | 12.0, 10.4, 10.8 | 7.1, 7.3, 6.7 |
| Disk reads a slice | 237, 219, 258 | 195, 215, 199 |
| **`archive` on one real virtual disk, with ext4** | | |
| Late or dropped, of 2,660 | 1,822, 1,823, 2,600 | 2,601, 2,554, 2,637 |
| CPU a slice | 128, 130, 434 | 349, 279, 515 |
| Disk reads a slice | 487, 465, 1,515 | 1,355, 1,161, 1,876 |
| **`busy`: 70 viewers** | | |
| On time, of about 11,530 | 5,041, 5,760, 6,094 | 5,111, 5,158, 4,550 |
| CPU a slice | 57.6, 55.8, 53.1 | 61.0, 60.4, 63.7 |
| The nodes' part | 40.7, 39.3, 37.5 | 48.9, 48.4, 50.8 |
| The clients' part | 13.5, 13.5, 12.7 | 9.3, 9.1, 9.8 |
| Disk reads a slice | 28, 22, 21 | 131, 130, 160 |
| **`gateway`: 12 viewers, none late** | | |
| p50 | 21.7, 21.9, 20.8 | 17.4, 17.8, 16.9 |
| p99 | 32.4, 34.0, 33.0 | 29.4, 31.0, 28.8 |
| The gateway's CPU a slice | 9.58, 9.61, 8.87 | 7.95, 8.11, 7.86 |
| The nodes' | 37.4, 38.1, 36.0 | 39.4, 40.9, 40.3 |
| The viewers' | 10.3, 10.3, 9.6 | 7.6, 7.7, 7.5 |
| Disk reads a slice | 32.5, 32.4, 32.5 | 55.0, 55.6, 53.1 |

One real disk could not stand in for 192, and overloaded both builds. So those rows show how each fails, and not what a slice costs.
There and in `busy`, the new code read far more. One untested guess is that late cubes are hedged to cold second copies, whose reads add to the overload.

## Inputs that nobody tuned to

    PYTHONPATH=NEW/python benchmarks/features/two_builds.py OLD NEW DIR CT_FOLDER

Each turn had a new cluster of six nodes, and cut each image from warm caches 21 times through Python and 7 times in the other ways. The builds and the ways gave the same pixels.
Eight scans ran at once, each on four cores and in its own network namespace. The small CT is 512 × 512 × 28, and the deep one mirrors it to 320 planes. The MRs are from Debian's `mricron-data`.

**The `float32`, `uint32`, colour and large scans gave no figures.** They had printed no table when their 140 s ran out.

The turns are noisy: a ratio often moves by 0.3 between them. With 60 images, several would be slower in all three turns by chance.
The 8-bit MR took 1.14 times the CPU over all of its images. The clearest loss is nearest sampling at 1:1, with 1.3 to 1.5 times the CPU on both CTs and the 8-bit MR, or under 1 ms more. A CT magnified 16 times took 1.1.

The first table has the geometric mean of new over old. In the second, a cell has 0.7.2's median and then each turn's ratio. CPU is of the nodes and the Python client, and bytes are all that crossed loopback.

| Scan | CPU | Python | HTTP | Command |
|---|---|---|---|---|
| Small CT | 1.02 | 0.96 | 0.88 | 0.98 |
| Deep CT | 1.07 | 1.04 | 0.89 | 1.01 |
| 8-bit MR | 1.14 | 1.11 | 0.90 | 1.02 |
| 16-bit MR | 0.97 | 0.95 | 0.80 | 0.96 |

| Scan | Image | CPU | Python | HTTP | Command | kB |
|---|---|---|---|---|---|---|
| Small CT | Axial | 3.7: 0.96 1.28 0.79 | 2.2: 0.87 1.14 0.73 | 7.9: 0.90 1.09 0.83 | 86.3: 0.94 1.06 1.00 | 459: 0.69 |
| Small CT | Axial max of 33 | 26.3: 0.88 1.01 0.87 | 10.7: 0.86 0.98 0.85 | 14.0: 0.84 0.92 0.99 | 96.9: 0.98 1.06 1.01 | 659: 1.00 |
| Small CT | Axial mean of 33 | 30.7: 0.86 1.00 0.98 | 13.1: 0.82 0.96 0.95 | 17.3: 0.84 1.10 1.03 | 96.5: 0.95 1.02 0.93 | 1154: 1.00 |
| Small CT | Oblique | 2.1: 1.02 1.39 1.01 | 1.3: 1.17 1.38 0.88 | 7.1: 0.72 1.10 0.90 | 86.1: 0.99 0.98 0.95 | 77: 1.00 |
| Small CT | Oblique max of 33 | 15.1: 1.03 1.06 0.90 | 7.4: 1.02 1.04 0.84 | 10.8: 1.01 1.03 0.84 | 93.1: 1.00 1.03 0.93 | 262: 1.00 |
| Small CT | Oblique mean of 33 | 17.6: 1.01 1.04 0.95 | 9.1: 0.86 0.94 0.95 | 13.6: 1.02 1.00 0.88 | 99.5: 0.87 0.89 0.95 | 389: 1.00 |
| Small CT | Sagittal | 1.4: 1.09 1.06 0.61 | 1.0: 1.00 0.79 0.56 | 7.6: 0.77 0.82 0.93 | 83.1: 1.06 1.01 0.89 | 35: 0.91 |
| Small CT | Level 1, 128² | 1.0: 1.24 1.30 0.87 | 0.7: 1.32 1.45 0.77 | 5.1: 1.14 1.00 0.74 | 79.3: 1.01 0.96 0.97 | 5: 1.04 |
| Small CT | Curved | 6.7: 1.34 0.98 0.93 | 3.5: 1.24 1.07 0.93 | 7.5: 1.02 0.99 0.99 | 87.8: 0.97 1.01 0.98 | 458: 1.00 |
| Small CT | 1:1 | 2.7: 1.40 1.08 0.99 | 1.6: 1.32 0.97 0.97 | 5.9: 1.25 0.85 0.69 | 81.4: 1.13 1.01 0.99 | 126: 0.85 |
| Small CT | 1:1, nearest | 1.9: 1.36 1.58 1.05 | 1.1: 1.30 1.63 1.05 | 6.9: 0.73 1.06 0.77 | 73.4: 1.10 1.23 0.87 | 137: 0.93 |
| Small CT | 16:1 | 3.7: 1.12 1.10 1.17 | 3.4: 1.11 1.03 1.17 | 7.9: 1.08 0.82 0.96 | 78.4: 1.02 1.13 1.06 | 127: 1.00 |
| Small CT | 1:4 | 1.9: 0.99 0.94 0.97 | 1.2: 0.89 0.85 0.75 | 7.0: 0.74 0.60 0.64 | 82.7: 1.00 0.97 0.93 | 16: 0.93 |
| Small CT | Two rows | 1.2: 1.02 0.55 0.63 | 0.9: 0.87 0.44 0.59 | 5.9: 0.76 0.69 0.63 | 81.3: 1.10 0.92 0.82 | 3: 0.88 |
| Small CT | Three columns | 0.9: 1.21 1.42 0.69 | 0.6: 1.18 1.54 0.70 | 5.8: 0.87 0.95 0.70 | 80.3: 0.95 0.90 0.92 | 4: 0.90 |
| Deep CT | Axial | 4.1: 1.08 0.97 1.27 | 2.2: 0.98 1.00 1.09 | 6.8: 1.16 0.90 0.81 | 81.4: 0.96 1.11 1.02 | 483: 0.68 |
| Deep CT | Axial max of 33 | 30.5: 0.94 1.04 1.02 | 12.0: 1.01 1.02 0.95 | 16.4: 0.99 0.82 0.89 | 103.0: 0.97 1.01 0.92 | 1265: 1.00 |
| Deep CT | Axial mean of 33 | 41.2: 0.86 0.94 1.06 | 16.8: 0.85 0.97 1.05 | 21.1: 0.82 0.91 0.96 | 96.8: 1.11 1.05 1.07 | 2168: 1.00 |
| Deep CT | Oblique | 6.3: 1.08 0.97 1.05 | 3.4: 0.89 0.94 1.06 | 8.7: 0.78 0.72 0.93 | 84.0: 1.03 1.11 1.02 | 637: 0.98 |
| Deep CT | Oblique max of 33 | 82.5: 1.03 0.98 0.98 | 30.2: 0.95 0.99 0.98 | 30.7: 1.16 1.12 1.04 | 115.2: 0.91 0.94 0.97 | 2074: 1.00 |
| Deep CT | Oblique mean of 33 | 93.5: 0.95 1.03 1.09 | 32.8: 1.03 0.95 1.13 | 36.4: 1.01 1.01 0.94 | 124.9: 0.84 0.97 1.00 | 5484: 1.00 |
| Deep CT | Sagittal | 3.6: 1.17 0.87 1.24 | 2.1: 1.09 0.78 1.18 | 6.8: 1.11 0.51 1.07 | 82.2: 0.90 0.95 1.33 | 376: 0.87 |
| Deep CT | Level 1, 128² | 1.3: 1.20 1.37 0.90 | 0.8: 1.04 1.22 0.96 | 6.0: 0.96 0.84 0.85 | 75.1: 1.23 1.09 0.98 | 20: 1.02 |
| Deep CT | Curved | 7.2: 1.06 1.05 0.87 | 3.5: 1.06 1.17 0.90 | 8.5: 0.99 0.98 0.77 | 88.9: 1.06 0.91 1.02 | 583: 1.00 |
| Deep CT | 1:1 | 2.8: 1.13 1.22 1.02 | 1.8: 0.96 1.03 1.03 | 7.4: 1.12 0.69 0.90 | 82.4: 1.01 1.01 1.00 | 167: 0.83 |
| Deep CT | 1:1, nearest | 2.4: 1.33 1.36 1.14 | 1.4: 1.34 1.23 1.11 | 7.0: 1.06 0.90 0.91 | 84.2: 0.96 1.05 0.92 | 183: 0.91 |
| Deep CT | 16:1 | 3.6: 1.08 1.31 1.10 | 3.0: 1.30 1.34 1.07 | 7.2: 0.93 0.57 0.88 | 86.5: 0.76 1.01 1.20 | 147: 1.00 |
| Deep CT | 1:4 | 1.7: 0.99 1.46 0.85 | 1.1: 1.03 1.33 0.74 | 6.6: 0.87 0.96 0.89 | 83.9: 0.86 1.09 1.02 | 21: 0.81 |
| Deep CT | Two rows | 1.1: 0.90 1.19 0.95 | 0.9: 0.77 1.13 0.94 | 6.2: 0.80 0.78 0.93 | 71.9: 0.99 1.18 0.96 | 3: 1.01 |
| Deep CT | Three columns | 0.9: 1.12 1.21 1.31 | 0.8: 1.16 1.10 1.31 | 6.6: 0.80 0.76 0.88 | 70.2: 0.97 1.00 1.02 | 3: 1.15 |
| 8-bit MR | Axial | 3.0: 0.83 1.13 1.56 | 2.1: 0.62 1.19 1.34 | 7.6: 0.80 0.85 0.90 | 86.5: 0.99 0.93 1.17 | 285: 0.57 |
| 8-bit MR | Axial max of 33 | 22.2: 0.98 1.05 0.97 | 9.3: 1.05 1.02 0.99 | 12.8: 0.84 1.36 1.00 | 100.3: 1.00 1.01 1.00 | 562: 1.00 |
| 8-bit MR | Axial mean of 33 | 33.4: 1.08 1.07 1.04 | 23.1: 0.99 1.05 1.07 | 30.3: 1.07 1.03 0.87 | 108.0: 1.03 0.93 0.98 | 2342: 1.00 |
| 8-bit MR | Oblique | 4.7: 1.20 1.00 1.20 | 2.5: 1.14 0.83 1.09 | 7.8: 0.91 0.76 0.89 | 84.7: 0.94 0.95 1.14 | 303: 0.86 |
| 8-bit MR | Oblique max of 33 | 70.5: 1.13 0.96 1.07 | 28.0: 1.09 1.00 1.08 | 30.2: 0.93 1.01 1.18 | 103.5: 1.04 1.00 1.16 | 848: 1.00 |
| 8-bit MR | Oblique mean of 33 | 77.7: 1.15 1.09 1.02 | 55.9: 1.19 1.11 0.99 | 64.9: 0.86 1.18 0.81 | 148.7: 1.13 0.95 1.09 | 2025: 1.00 |
| 8-bit MR | Sagittal | 3.2: 1.19 1.34 0.96 | 2.2: 1.09 1.29 0.91 | 7.2: 0.96 0.87 0.79 | 78.7: 1.12 1.01 1.07 | 223: 0.65 |
| 8-bit MR | Level 1, 128² | 1.2: 1.23 1.01 1.32 | 0.8: 1.19 1.16 1.43 | 6.6: 0.86 0.71 1.08 | 84.7: 0.89 0.83 0.91 | 13: 0.79 |
| 8-bit MR | Curved | 5.9: 0.95 1.10 1.08 | 3.1: 0.91 1.18 1.07 | 8.3: 0.85 0.81 0.94 | 81.9: 1.10 1.04 1.19 | 320: 1.00 |
| 8-bit MR | 1:1 | 1.7: 1.01 1.44 2.01 | 1.0: 0.98 1.45 1.69 | 5.4: 0.90 1.00 1.01 | 79.3: 1.02 1.05 1.11 | 59: 0.73 |
| 8-bit MR | 1:1, nearest | 1.5: 1.59 1.51 1.02 | 0.9: 1.61 1.50 0.88 | 5.6: 0.91 1.15 0.78 | 79.4: 1.02 0.95 1.04 | 61: 0.75 |
| 8-bit MR | 16:1 | 2.8: 0.74 1.16 0.95 | 2.3: 0.76 1.13 0.97 | 7.4: 0.62 0.76 0.87 | 75.8: 0.85 0.93 1.06 | 82: 1.00 |
| 8-bit MR | 1:4 | 1.3: 0.92 1.41 1.37 | 0.8: 0.97 1.07 1.46 | 6.3: 0.81 0.80 0.88 | 78.1: 0.88 1.05 1.16 | 9: 0.82 |
| 8-bit MR | Two rows | 0.9: 0.89 1.83 0.87 | 0.6: 0.82 1.71 0.96 | 5.5: 0.70 1.14 0.73 | 67.1: 1.07 1.09 1.13 | 2: 1.24 |
| 8-bit MR | Three columns | 0.8: 1.02 1.27 1.68 | 0.6: 1.04 1.31 1.67 | 5.7: 0.80 0.80 1.01 | 71.9: 1.00 1.02 1.08 | 2: 1.01 |
| 16-bit MR | Axial | 3.3: 0.77 0.71 0.93 | 2.7: 0.63 0.64 1.03 | 9.8: 0.57 0.60 0.80 | 91.1: 0.91 0.88 0.89 | 329: 1.00 |
| 16-bit MR | Axial max of 33 | 21.2: 1.00 0.79 0.94 | 15.7: 1.00 0.75 0.88 | 19.7: 1.13 0.83 0.89 | 104.0: 0.82 1.15 0.98 | 1006: 1.00 |
| 16-bit MR | Axial mean of 33 | 28.8: 0.87 0.83 1.19 | 21.2: 0.86 0.79 1.26 | 24.8: 1.03 0.92 1.10 | 103.4: 1.00 0.95 1.11 | 1020: 1.00 |
| 16-bit MR | Oblique | 4.8: 1.11 1.10 0.93 | 2.6: 1.10 1.30 0.90 | 7.8: 1.02 0.95 0.92 | 87.3: 0.87 1.00 1.03 | 338: 1.00 |
| 16-bit MR | Oblique max of 33 | 62.1: 0.80 1.21 1.39 | 47.3: 0.76 1.23 1.52 | 59.7: 0.94 0.94 0.77 | 127.2: 1.16 1.18 1.14 | 860: 1.00 |
| 16-bit MR | Oblique mean of 33 | 66.2: 1.06 1.33 1.18 | 56.9: 1.06 1.35 1.23 | 55.0: 1.04 1.08 1.23 | 150.9: 0.91 1.06 0.92 | 944: 1.00 |
| 16-bit MR | Sagittal | 2.3: 1.10 1.25 1.16 | 1.5: 0.95 1.37 1.07 | 8.0: 0.76 0.94 0.75 | 88.4: 0.94 0.88 0.95 | 228: 1.00 |
| 16-bit MR | Level 1, 128² | 1.0: 0.95 1.02 1.20 | 0.7: 0.99 1.10 1.23 | 6.3: 0.64 0.77 1.01 | 81.1: 0.96 0.87 1.06 | 10: 1.00 |
| 16-bit MR | Curved | 5.3: 1.00 1.01 1.18 | 3.2: 0.91 1.02 1.13 | 8.5: 0.79 0.82 0.93 | 88.6: 0.94 0.97 0.94 | 372: 1.00 |
| 16-bit MR | 1:1 | 1.6: 0.62 0.88 1.18 | 1.0: 0.66 0.99 1.08 | 6.4: 0.63 0.88 0.80 | 85.2: 0.98 0.92 0.89 | 21: 1.00 |
| 16-bit MR | 1:1, nearest | 1.5: 1.04 0.61 0.79 | 1.1: 0.76 0.59 0.75 | 7.3: 0.59 0.58 0.66 | 82.2: 0.94 0.91 0.92 | 22: 1.00 |
| 16-bit MR | 16:1 | 4.5: 0.95 0.98 0.86 | 3.9: 0.81 0.95 0.86 | 7.8: 0.71 0.76 0.77 | 91.6: 0.90 0.90 0.81 | 301: 1.00 |
| 16-bit MR | 1:4 | 1.4: 0.74 0.95 0.81 | 1.1: 0.72 0.84 0.76 | 7.1: 0.62 0.91 0.62 | 86.7: 0.89 1.06 0.97 | 5: 1.01 |
| 16-bit MR | Two rows | 0.9: 0.93 1.22 0.60 | 0.6: 0.94 1.24 0.60 | 7.5: 1.07 0.68 0.45 | 77.7: 1.07 0.89 1.05 | 2: 1.01 |
| 16-bit MR | Three columns | 0.9: 1.07 0.91 1.14 | 0.7: 1.15 0.90 1.34 | 6.6: 0.80 0.65 0.56 | 78.8: 0.99 0.92 1.07 | 3: 1.01 |

# Feature performance

Every feature through every way in, for one user of an otherwise idle cluster: 6 local nodes with disks in RAM, on a 32-core
AMD EPYC guest, over loopback without TLS. Input files are in the page cache. Every answer is checked. The same run can vary by a
factor of two on this guest, mostly in the cost of touching new memory.

## Each way in

    PYTHONPATH=build/python /usr/bin/python3 benchmarks/features/run.py /dev/shm/cluster FILES deep cut

| Size | The scan, `uint16` | Slice | Slab, maximum | Box |
|---|---|---|---|---|
| `small` | 181 × 217 × 181, 14 MB | 160 × 200 | 160 × 200 × 8 | 64³ |
| `deep` | 1531 × 1187 × 907, 3.3 GB | 1500 × 1150 | 1000² × 320 | 1400 × 1100 × 700 |
| `wide` | 8231 × 6421 × 33, 3.5 GB | 8191 × 6401, ten peak slices | 4001 × 4003 × 12 | 8000 × 6000 × 20 |

Times are milliseconds: the median of 7 cuts with warm caches, of 5 lists and of 3 small transfers. A large transfer is one run.
A blank means that the way in lacks the feature.

| Feature | Size | Command line | C++ | Python | HTTP | WebSocket |
|---|---|---|---|---|---|---|
| Slice | `small` | 40 | 1.4 | 0.8 | 9.3 | 1.8 |
| | `deep` | 86 | 2.9 | 3.0 | 11 | 10 |
| | `wide` | 655 | 92 | 84 | 153 | 290 |
| Slab | `small` | 67 | 1.1 | 1.2 | 9.3 | 2.3 |
| | `deep` | 146 | 85 | 95 | 99 | 97 |
| | `wide` | 187 | 76 | 87 | 95 | 143 |
| The slice at level 2 | `small` | 41 | 0.8 | 0.6 | 8.2 | 1.4 |
| | `deep` | 41 | 1.0 | 0.9 | 8.8 | 1.9 |
| | `wide` | 49 | 4.0 | 4.6 | 9.8 | 10 |
| Box | `small` | 55 | 2.7 | 3.3 | | |
| | `deep` | 888 | 404 | 907 | | |
| | `wide` | 1,118 | 800 | 1,111 | | |
| Export to raw | `small` | 103 | 35 | 32 | | |
| | `deep` | 2,467 | 1,521 | 1,408 | | |
| | `wide` | 2,089 | 1,650 | 1,473 | | |
| Ingest of raw voxels | `small` | 228 | 162 | 161 | | |
| | `deep` | 1,334 | 1,302 | 1,278 | | |
| | `wide` | 1,676 | 1,562 | 1,649 | | |
| List | 10 scans | 71 | 18 | 22 | 20 | |
| | 3,000 scans | 301 | 210 | 289 | 266 | |

- A command takes about 30 ms to start, and writes its answer to a file.
- HTTP and WebSocket are called from Python, whose copying is included; [gateway performance](gateway.md) has the gateway's
  own cost. Each HTTP request makes a new connection and has no `min_version`, so it waits for the catalog.
- Python ingests an array; the others, a file.
- Five rows of each cut are compared with a NumPy model, and the whole with the other ways' by its CRC-32. Boxes, exports and ingests are
  compared with the input's CRC-32.

With all six nodes on one virtual disk, three ingests of `deep` ran at 1.1, 0.96 and 0.69 GB/s. Each writes 1.15 bytes for a byte of
voxels, and between them `dd` wrote 1.3 to 1.4 GB/s to that disk. The resolution levels are 11% of those bytes.

## Python beside C++

    PYTHONPATH=build/python /usr/bin/python3 benchmarks/features/run.py /dev/shm/cluster FILES python

Both scrub through the same planes, in 16 pairs of turns. Each pair has new clients, and the order alternates.

| Slice | In flight | C++, ms a slice | Python against C++, median | The middle half of the pairs |
|---|---|---|---|---|
| 512 × 512 | 1 | 0.50 | +7% | −11% to +28% |
| 512 × 512 | 4 | 0.30 | −10% | −19% to −3% |
| 2560 × 2048 | 1 | 4.4 | 0% | −16% to +10% |
| 2560 × 2048 | 4 | 4.0 | −4% | −11% to +11% |

## Ingest of each format

    DIMS=1531,1187,896 python benchmarks/peers/simpleitk_formats.py make DIR       # then ingest, and peer

Ingest is the whole command, with levels and two copies. SimpleITK 2.5.6 only reads; four of its runs shared the machine.
*Small* is 181 × 217 × 192 `uint16` voxels. *Large* is 1531 × 1187 × 896, 3.3 GB, and half as deep for Zarr. Rates are MB of voxels a
second, from one run each.

| Input | Small, s | Large | SimpleITK | Ratio | Peak MB | SimpleITK's |
|---|---|---|---|---|---|---|
| DICOM folder | 0.19 | 1,819 | 300 | 6.1 | 630 | 3,423 |
| DICOM folder, lossless JPEG | 0.20 | 1,335 | 111 | 12 | 630 | 4,820 |
| TIFF folder | 0.20 | 1,789 | 748 | 2.4 | 633 | 3,418 |
| TIFF folder, LZW | 0.17 | 1,566 | 161 | 9.7 | 652 | 3,417 |
| BigTIFF | 0.18 | 1,998 | 1,216 | 1.6 | 246 | 6,670 |
| NIfTI | 0.18 | 2,171 | 789 | 2.8 | 250 | 6,670 |
| NIfTI, gzip | 0.19 | 292 | 182 | 1.6 | 526 | 6,671 |
| NRRD, gzip | 0.21 | 320 | 216 | 1.5 | 525 | 3,414 |
| OME-Zarr 0.4, blosc | 0.16 | 1,324 | | | 768 | |
| OME-Zarr 0.5, sharded zstd | 0.17 | 1,416 | | | 580 | |

One gzip stream is inflated on one core, which sets its rate. At the script's default size, 512 × 512 × 4096, these are the
medians of three runs, with SimpleITK alone on the machine:

| Input | Ingest | SimpleITK | Ratio |
|---|---|---|---|
| TIFF folder | 2,214 | 987 | 2.2 |
| BigTIFF | 2,863 | 1,070 | 2.7 |

## Memory for the largest scan

    /usr/bin/time -f "%e s, %M KiB" microtome ingest big.raw --name big --dims 3100,3100,3100 --type uint16

The command peaked at 554 MB for these 60 GB, and took 18 s, in one run on a Zen 5 guest. The file is sparse, so that the scan fits
in RAM: 256 of its planes are ramps with six bits of noise, and the rest are zeros. Its time therefore says little about a real scan's.

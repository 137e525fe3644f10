# Planes in millimetres, and slices and parts as files

**Problem.** A scan with only a spacing could not be cut in millimetres, and its slices could not say where they lay. A tilted CT had no
export that ITK would open. Only the command could export a box, nothing could export a level, and the C++ library had neither files nor planes in millimetres.

| Question | Options | Choice, and why |
|---|---|---|
| Where a slice of an unoriented scan lies | Fill in `pixel_affine`; add a field | A new `pixel_grid`, with the name of its coordinates. Released programs take an affine as leave to print L and R |
| One grid for two scans | Ask for a centre, a size and a pixel; name the other scan | Both. `like` restates the other scan's plane in millimetres, so nothing after it changes. An oriented scan and an unoriented one are refused, since their millimetres are unrelated |
| Scaling in NRRD and TIFF, which have no slope | Stored values and a private key; real values | Real values. Otherwise every other tool shows a CT 1,024 HU too high. The type must hold every possible value, so `uint16` with an intercept becomes `int32` and the file doubles. Finding a narrower type would need a pass over the scan first |
| A slab with too many layers | Skip some; use a coarser level | A coarser level, if the level is automatic. A 1500 × 1500 × 1200 scan at `auto` used to stay at level 0 and skip two layers of three |
| Export over HTTP | One reply, bounded in size; a stream | A stream of parts, each an ordinary bulk box that takes its turn and its memory. The first is read before the status is sent. A later failure can show only as a short body |
| Files from Python through a gateway | Write the headers again in Python; ask the gateway | Ask. The package has no native code there, and all three interfaces now give the same bytes |

**Times,** in seconds, for a sheared `uint16` scan with an intercept on three local nodes, with disks and output in memory. Each is the median of
three runs, but Python's `.nii.gz` had one. The 32 cores were shared and heavily loaded, so compare only within a row or with its neighbours.

| | 64² × 20 | 512² × 300 | 1100² × 650 | Load |
|---|---|---|---|---|
| Oblique slice to `.npy` | 0.05 | 0.06 | 0.09 | 45 |
| The same to `.nii` | 0.04 | 0.04 | 0.06 | 45 |
| The same to `.tif` | 0.04 | 0.06 | 0.06 | 45 |
| The same with `--like` | 0.06 | 0.06 | 0.10 | 42 |
| Axial slab through the whole scan | 0.05 | 0.13 | 0.51 | 42 |
| The same, oblique | 0.05 | 0.15 | 0.43 | 42 |
| `export` to `.nii` | 0.06 | 0.26 | 1.92 | 38 |
| `export` to `.nrrd`, which is twice the size | 0.06 | 0.48 | 3.59 | 38 |
| The same of level 1 (the small scan has only level 0) | 0.06 | 0.14 | 0.81 | 38 |
| The same of a 60 × 60 × 20 box | 0.07 | 0.05 | 0.06 | 38 |
| `/export` of NIfTI, with curl | 0.03 | 0.70 | 3.45 | 35 |
| `/export` of NRRD, with curl | 0.03 | 1.10 | 9.01 | 47 |
| Python through a gateway, to `.nii` | 0.02 | 0.28 | 4.34 | 58 |
| The same to `.nii.gz` | 0.40 | 1.39 | 15.56 | 67 |
| `export` to `.nii.gz` | 0.08 | 1.28 | 8.15 | 77 |

The worst gap was `.nii.gz` from Python through a gateway, which compressed on one thread: 3.6 and 38 s at load 129, where the command took 1.8 and 8.2.
Each block is now a gzip member of its own, on a pool, which gave 1.7 and 19 s at load 149. SimpleITK and nibabel read such a file.

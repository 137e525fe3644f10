# Zip files, pictures and odd names

**Problem.** Of 24 small inputs of kinds that people really save, 20 were refused.

**Zip files.** Every reader takes paths: it seeks, lists folders and opens partners by name, and libtiff opens files itself.

| Option | Why not, or why |
|---|---|
| A file-system interface under every reader | Not built. It touches every reader, and a deflated member cannot seek. DICOM opens each file three times, so it would inflate each more than once, or need a cache |
| Unpack to a temporary folder | Chosen. One file of code serves every format. It needs disk room, which is checked first, and a killed process leaves images behind, so the folder is private and the next unpacking removes any that nobody has locked |

libzip reads the directory. We first let it inflate too, and a zip of one large file was the worst gap below: zlib made about 110 MB/s on one
thread. The members now go through the ISA-L stream that gzip files use, which halved the CPU time. One member is still one thread.

**Pictures.** libpng and OpenJPEG were already linked, and so was a JPEG decoder for DICOM. BMP is 100 lines of our own: stb_image turns a palette
into RGB, which loses label numbers. Optimisers save each slice in its smallest form, so a stack may mix grey, palette and RGB files.

**Names.** A time stamp differs in every name, like a slice number, but is uneven. Falling back to an earlier number whenever the last has a gap
would hide a missing slice in `1_z1, 2_z2, 3_z4`. So a number that ever steps by one is taken for the count, gap or not. Decimals are tried first,
because the digits after the point of 0.0, 0.8, 1.6, 2.4, 3.2 also count evenly, in the wrong order, and were read that way.

**What failed.** To pass an empty `LOCKFILE`, we first excused any empty file with no digit in its name. The test that cuts a series' last file
at every length then accepted a lost slice. Only a short list of markers' names is excused.

One of the 24 still differs from its expected answer. Its slices' positions are written to 0.1 mm, and the expected affine keeps the 0.11° shear that
this rounding makes. We remove such a shear, because ITK refuses it, and stay within the rounding of every position. Turning the image's directions
instead would have matched, but they are written to six decimals, and the edge of a 256 mm image would move by 0.25 mm.

**Rates.** Seconds for `ingest` into three local nodes, with files and disks in memory, on 32 shared cores. One run each.

| Input | 64² × 20 | 512² × 300 | 512² × 3,000 | CPU seconds of the last | Load |
|---|---|---|---|---|---|
| DICOM folder, to compare | 0.22 | 0.69 | 2.9 | 3.1 | 34 |
| The same, zipped, with zlib | 0.19 | 0.97 | 5.2 | 18.3 | 36 |
| The same, with ISA-L | 0.28 | 1.4 | 6.4 | 10.7 | 72 |
| MetaImage | 0.18 | 0.42 | 1.4 | 2.5 | 47 |
| The same, zipped, with zlib | 0.17 | 2.3 | 16.4 | 17.4 | 43 |
| The same, with ISA-L | 0.22 | 1.6 | 10.4 | 9.6 | 74 |
| Compressed MetaImage | 0.17 | 1.1 | 7.3 | 9.0 | 45 |
| 16-bit PNG | 0.16 | 1.2 | 7.5 | 19 | 42 |
| 8-bit BMP | 0.18 | 0.58 | 2.7 | 4.6 | 42 |
| JPEG 2000 | 0.15 | 3.0 | 23 | 161 | 47 |
| TIFF with axes XYZ | 0.16 | 0.80 | 14 | 22 | 47 |

No run took more than 400 MB. JPEG 2000's time is OpenJPEG's. The TIFF grows faster than its size, because each slab of planes that fits in memory
takes a pass over every page.

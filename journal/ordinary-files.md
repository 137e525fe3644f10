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

**Timed again for 0.5.0**, with `benchmarks/peers/simpleitk_formats.py`. Seconds for one `ingest`, with the cluster on the same two cores of a busy machine:

| Input | 64³ | 512² × 320 | 512² × 3,200 | Peak MB |
|---|---|---|---|---|
| DICOM folder | 0.16 | 0.66 | 4.0 | 255 |
| The same, zipped | 0.17 | 0.92 | 8.7 | 255 |
| MetaImage | 0.15 | 0.51 | 2.8 | 177 |
| The same, zipped | 0.14 | 1.2 | 12.3 | 140 |
| Compressed MetaImage | 0.18 | 0.97 | 7.1 | 242 |
| Zarr in Dask's chunks of 406³ | 0.33 | 1.2 | 7.3 | 598 |

None grows faster than its input. A zip of one large file was again the worst, since one thread inflated it and wrote it in turn. A member of over 64 MiB now has
a thread for each. Unpacking 1.7 GB fell from 6.9 and 8.2 s to 5.0 and 5.7 with 16 shared cores. On the two busy cores it gained nothing: the medians of six runs were 5.7 and 5.5 s.
The rest is one deflate stream. Reading the member while it is unpacked would hide the ingest's own 2.8 s, but every reader would have to wait for its bytes, so it was not built.

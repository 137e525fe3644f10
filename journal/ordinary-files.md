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

## The rules in detail

These are the rules of 0.5.0.

### Which files make a volume

Files whose names differ only in their numbers are a series. The first may have no number (`scan`, `scan_1`, `scan_2`).
These are skipped as previews, with a doubt: a lone file of one page, up to three pictures beside a much longer series, and
pictures that repeat each slice in another format or a smaller size. A lone file is not skipped if it has the slices' size
and the next number.

A folder is refused if a subfolder holds another series, other than previews or one mask for each slice. It is also refused
if a SkyScan `.log`, a Nikon `.xtekct` or a GE `.pca` file is named after the series, which marks it as X-ray projections.

A number that repeats tells volumes apart, even if a count runs on through them (`Ex_488_0011`, `Ex_561_0012`). Beside such a
count, these are exceptions: a date or a clock, the number of a `slide`, `ribbon`, `wafer`, `block` or `part`, and a setting
or a reading that wavers.

### Their order

Slices are stacked by the number that differs in every name. If several do, a count by ones is followed before a position,
and one after `z`, `slice`, `sec` or `plane` before one without. Slices that were taken out of order are placed by their
positions. Two numbers of equal standing must agree.

| Names | The dash is |
|---|---|
| `z-2`, `z-1`, `z0`, `z1` | A minus sign, since other names lack it. One file numbered 0 is not enough to show that |
| `sec_-199um` | A minus sign, since it stands apart before a length |
| `img-120`, `brain-1` onwards, `brain-0120` | A hyphen, since the number is plainly a count |
| `brain-120`, `z-0120`, `sec_-199`, `AP-2.00`, `depth-10um` | Unclear, so give `--order` |

Negative positions that are named just as a count is, such as `sec-24` to `sec-1`, cannot be told from one. Give
`--order signed` for those.

Positions may be rounded (0, 16, 32, 48, 65), or jitter by a quarter of a step. A wider step is a gap. A point may mark a
fraction (`z0.5`, `z1.0`) or part two numbers (`block1.008`, `block2.009`). Names never give the spacing; `--spacing` does.

### Pages

The arrangement of pages and the spacing are read from the descriptions of OME-TIFF, ImageJ, SCIFIO, tifffile, Zeiss LSM,
MetaMorph STK, FluoView and ScanImage. With no description, pages are depth.

tifffile calls the slices of a plain array channels, and ImageJ users often call them frames. Give `--depth channel` or
`--depth time` for those. Stacks that were appended to one file are joined only with `--depth files`.

An OME description overrules the order of pages and the names of files. For a set of files, name the folder, any of its
TIFFs, or its `.companion.ome`. A file is refused if it has another UUID than the set gives it, or has none and was renamed.
If tifffile's `axes` has more or fewer letters than its shape has axes, the shape is followed, with a doubt.

Pixels are stored as they lie in the files. An orientation tag adds a doubt, and slices whose tags differ are refused.

### Palettes and alpha

| The pixels have | What is stored |
|---|---|
| A grey palette | The greys that it gives. A full palette that only rises is a display setting, so the indices are stored |
| One colour palette for all slices | The indices, with a doubt |
| Colour palettes that differ between slices | RGB |
| Any palette, and you give `--labels` | The indices |
| Alpha that is the same everywhere | The pixels without it |
| Alpha that varies | Nothing, since writers call any fourth channel alpha. Choose one with `--channel`, or give `--absent-is-blank` to store the colours and make wholly transparent pixels black |

A BMP whose fourth byte varies must be saved as PNG or TIFF first. Alpha is checked as the pixels are read, so `--dry-run` does not show that refusal.

# Wide planes, N5 and precomputed volumes

**The problem.** A stack was read in whole planes. Past about 2,000² pixels, every voxel then went through a temporary file, and a 20,000² plane
did not fit the default budget at all. A Zarr of that width spooled a whole layer of chunks, which is 51 GB for chunks of 64³. N5 and Neuroglancer's
format, in which most organs and brains of this size are published, were refused.

**One rule.** All of these are arrays of chunks, so they share Zarr's reader (`formats/chunks`), with its cache and its rules for absent chunks. A format
supplies three functions: read a chunk, test for one, and list them. A stack's chunk is about 512 KiB of one slice's strips or tiles. Ingest asks
for boxes row by row, so the reader keeps the chunks that one row of boxes touches. If those do not fit in memory, they wait in a temporary file.

| Option | Outcome |
|---|---|
| Keep the rows only in memory | Not built. With 512² tiles, two rows of a 20,000-wide stack are 1.3 GB, so each tile would be decoded 16 times |
| Have ingest visit its boxes tile by tile | Not built. Tiles at the borders would be decoded 2.3 times, by calculation, and JPEG 2000 costs far more than a spool does |
| Spool two rows of tiles | Kept |
| Index every chunk of a sharded volume at the start, and so need no hash | Not built. 16 TB has 30 million chunks, or 1 GB of index |

An untiled JPEG 2000 slice is decoded in bands of 4 million pixels. Each band reads the slice's whole code, which must fit in the reader's budget. For a
lossy 5,000² slice, the bands gave the same bytes as imagecodecs gives for the whole. PNG, JPEG and a TIFF in one compressed strip are still read whole.

**Measured** by turns on ten cores of a busy machine: 32 planes of 8,000² 16-bit pixels, in memory, into four local nodes, without TLS. All checksums were equal.

| Source | Before, s | After, s |
|---|---|---|
| Raw | | 3.9, 3.4 |
| Uncompressed TIFF | 7.5, 6.9 | 3.7, 4.3 |
| Deflated strips | 17.9, 18.4 | 5.3, 9.6 |
| 512² tiles in zstd | 14.3, 15.9 | 5.3, 9.3 |

The client's peak memory rose from 0.34 GB to 0.73 GB, within its budget of 1 GB. Eight planes of 20,000² took 0.41 GB uncompressed, and 0.31 GB in tiles.

**A wrong guess.** An untiled 20,000² JPEG 2000 slice was expected to cost its code and one band. Two of them took 2.2 GB. OpenJPEG describes the whole
tile in small allocations, and each thread's heap kept its peak: with one arena the run took 0.55 GB. Returning free pages after each such band gives 0.65 GB. It
doubles the system time, and the run took 78 s against 75. That is only 20 MB/s, so such a stack needs `--share`.

**What still spools.** The coarser levels are built from rings of whole planes, which take about 15 GB of temporary space at 20,000², and pass a seventh of the
voxels. Visiting slabs eight layers deep, row by row, would keep them in 300 MB, for 3% of repeated reads. But a tiled source would then need eight times the spool.
That was not built. Building them from stored extents was (b197d4db), and needs no spool. But it reads the whole scan back, some of it twice, and seals once for each level.

| A phantom of 6,000² × 32 into four local nodes with TLS, on three cores, by turns | Seconds | MB on the network |
|---|---|---|
| With the spool, which is kept | 4.3, 3.9 | 3,209 |
| From stored extents | 8.2, 7.9 | 5,610 |

The digests were equal. Half the rate is too much to pay for temporary space that is a thousandth of a 16 TB scan. The file is reserved at the start, so a lack of room is told at once.

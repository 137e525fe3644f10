# Reading from buckets and web servers

**The problem.** Large public volumes are in buckets, and `ingest s3://…` said "No such file or directory". From Python, a Zarr of 64 chunks took 1,920 requests,
because the ingest asked for a few planes at a time. A scan cannot be taken again, so a refusal or a cut answer must never become a blank chunk.

## Where the URL goes

| Option | Outcome |
|---|---|
| Download to a temporary folder, as a zip file is unpacked | Not built. It needs the scan's size in temporary space, once for each share |
| A store interface, passed to the three chunked readers | Not built. Single files, DICOM folders and `import` would each need another way |
| **A URL is a path** | Chosen. Readers already opened files only through `InputFile`, so that and about twenty calls of `std::filesystem` now ask a mount. libtiff and libzip read through callbacks |

The price is a table of mounts in the process, as there is one of witnesses. A mount keeps a URL's password and query, so no path, message or fingerprint can hold them.
Several of these calls can only say yes or no. So a mount keeps each failure, and the volume's checks fail on it: a 500 for `.zattrs` cannot become "no geometry".

libcurl was linked already, and signs requests. Debian 12's signs the path and query as it gets them, so they are escaped and sorted first. The AWS SDK is not in Debian 12.
SeaweedFS checks the signatures in the tests, with a space, a plus, an equals sign and an accent in the keys. Nothing was run against Amazon's own service.

## What an answer means

| From S3's documents | So |
|---|---|
| A missing key gives 404 only with `s3:ListBucket`, and otherwise 403 | A 403 for a chunk is an error, even with `--absent-is-blank`. Refusing it for optional metadata too would shut out every such bucket, since a Zarr 2 has no `zarr.json`. That is a doubt |
| A listing with status 200 may be invalid XML | It is parsed whole or tried again. Only `IsTruncated` being false ends a listing |
| The wrong region gives 301 or 400, and a new bucket may give 307 | `x-amz-bucket-region` is followed, and a 307 without it is tried again. A signed request never follows `Location` |

An error's text can repeat the key's id and token, so only its code is shown. Each answer's ETag and size are compared with the listing's. That does what `If-Match` would, on servers that ignore it too.

A web server lists nothing, and a fingerprint of the metadata alone would let a resumed ingest mix two states of the chunks. So every chunk gets a HEAD at the start.
The HEADs at the end looked needless, since each fetch confirms its chunk. But an ingest that overtakes a slow writer sees a steady mixture, and only a later look shows that the writer went on.

## Each chunk once

Extents lie on a grid of 31 planes, so ingest reads a chunk of 64 planes three or four times, a whole layer apart. The decoded chunks of a wide layer do not fit in memory.
So the fetched bytes go to temporary files, and the oldest sixteenth is dropped at a time. Fetching runs ahead of the boxes by the reader's memory budget, in the order in which they come.

A wrong guess: that fetching ahead needed no end. One share of four then fetched 11 of 16 layers where it needed about 5. The ingest now tells its source where each pass ends.

A listing's rows are in a temporary file too, behind an index of 8-byte slots.

## Measured

`benchmarks/bucket.py`, on three cores of a busy machine. SeaweedFS 4.18 stands behind a proxy that adds 50 ms to each request and carries 25 MB/s, so the link is simulated, with no loss or slow start.
The scan is 604 MB of noise in 1,152 chunks of 64³. Each row is three turns with TensorStore 0.1.65, and every ingest's voxels were compared with those written.

| Layout | TensorStore's read, s | Ingest, s | Worst ratio in a turn | Requests: TensorStore | Ours |
|---|---|---|---|---|---|
| Zarr 2 | 24.51, 24.51, 24.52 | 25.46, 25.47, 25.38 | 1.04 | 1,153 | 1,163 |
| Zarr 3, 64 chunks a shard | 25.69, 25.19, 25.47 | 25.21, 25.26, 25.61 | 1.01 | 19 | 1,179 |
| N5 | 24.54, 24.52, 24.52 | 25.53, 25.73, 25.79 | 1.05 | 1,153 | 1,160 |
| Precomputed | 24.51, 24.59, 24.52 | 25.86, 25.54, 25.38 | 1.06 | 1,153 | 1,160 |
| Zarr 2 from the tests' own web server, which hashes a file for each HEAD | 24.46, 24.52, 24.50 | 29.09, 29.06, 27.83 | 1.19 | 1,153 | 3,467 |
| The same, with an ETag from the file's time and size, as real servers have | 24.56, 24.54, 24.51 | 27.42, 27.31, 27.31 | 1.12 | 1,153 | 3,467 |

The aim was 1.1 times the read and 1.05 requests a chunk. **A web server misses both, by its two HEADs a chunk.** The step from 1.19 to 1.12 mended the benchmark, and not the product.
By the server's log, the metadata takes 0.6 s, the first HEADs 1.1, the chunks 24.3, and the last HEADs 0.9. Twice as many connections should meet the first aim, but a small server may have only about 150 for everybody.
The second aim needs both looks dropped, and with them the safety of a resumed ingest and the check for a slow writer.

On that link, one run each from the tests' own server took 7.2 s for a raw file of 157 MB, 7.1 for a TIFF and 7.6 for 300 DICOM files. Their bytes alone take 6.3 s.

| Peak memory in MB, of a budget of 1,000, with no limit on the link's rate | From the bucket | From a disk |
|---|---|---|
| 768² × 512 | 333, 332 | 300 |
| Ten times as deep | 441, 439 | 336 |
| Ten times the size, with four times the plane | 545, 542 | Not run |

[Most of that rise was holes in the heap](#holes-in-the-heap). It does not follow the number of chunks: through 34,560 constant chunks, or 18 GB, the process held 241 MB after 5 s and 259 MB at the end. The spool stayed near 1 GB.

To judge absent chunks, the next level's were first fetched one at a time. A ball that leaves out 2,699 of 4,096 chunks took 8.4 to 8.5 s, and takes 3.5 to 3.8 s now that they are fetched together.

### Holes in the heap

Uncompressed chunks peaked at 279 MB, and at 289 when ten times as deep. Blosc's peaked at 312 and 425. With every block of over 64 KiB mapped afresh they took 213 and 233, so the rest was free memory that glibc kept.

| Tried, at ten times the depth | Peak, MB |
|---|---|
| Nothing | 425 |
| One arena. We had suspected the 64 fetching threads | 370 |
| Blocks of over 1 MiB mapped afresh, as in a node | 363 |
| Blocks of over 64 KiB mapped afresh, which took 14 s where the others took 9 or 10 | 233 |
| `posix_memalign` replaced by `malloc`, only to test the cause | 307 |
| **The thread's cache of small blocks filled before each call of Blosc** | 331 |

Blosc takes an aligned buffer for each chunk, and glibc 2.36 cannot use it again once the scraps at its ends are in the thread's cache (its bug 30723). The remedy sets nothing for the process, so it serves Python too.
These are Blosc chunks of 8-bit noise from the tests' own S3 server, with no limit on the rate. The last two runs of each cell were by turns.

| Peak in MB, of a budget of 1,000 | Before | Now |
|---|---|---|
| 768² × 256 | 312, 358, 352 | 288, 278, 291 |
| Ten times as deep | 425, 532, 517 | 331, 349, 330 |
| Ten times the size, with four times the plane | 565 | 490 |
| 4096² × 128 | Not run | 716 |

**Memory now levels off with depth, but still grows with the plane.** The deep scan's peak rose by at most 6 MB in the last two fifths of its run. A heap profile of the third row has 147 MB in the rings of planes from which
the lower levels are made, and 125 in decoded chunks. The rings grow with the plane up to half of the budget, and then go to temporary files.

## Python's arrays

An array's own library fetches its chunks, so the package asks it for whole chunks, 32 MiB at a time, and holds one layer. A chunk is read once with `read_once=True`.
By default it is read twice, since the second pass is the only way to see that an array has changed. A URL needs no second pass.

## The wheel

The native wheel holds about fifty of Debian's libraries. A process loads one library of each name, so a second OpenSSL or libtiff would be shared with whichever package came first.
They are renamed, as auditwheel does, with the `patchelf` that the archive needs anyway.

## Not done

- Neighbouring chunks of a shard are not fetched as one range. TensorStore reads a whole shard with one request, and we make one a chunk.
- A listing is one chain of pages. At 50 ms a page, 30 million chunks would take 25 minutes, twice, in every share.
- A volume of a wide type that outgrows the spool is fetched twice, since its values are read first to choose a type.

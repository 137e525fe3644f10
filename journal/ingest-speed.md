# What held ingest to 1.5 GB/s

## The problem

Uncompressed TIFF went in at about the rate at which SimpleITK only reads it, and we had
[concluded](reading-files-fast.md) that encoding and storing two copies simply cost that much. A profile of the client said
otherwise: of 4.6 CPU seconds a GB, the encoder had under a tenth. The rest was page faults, wake-ups and copies.

## Steps

A 512 × 512 × 4096 file into six local nodes with disks in RAM. Seconds are the whole command's, from the best of two to four
runs; CPU is the client's.

| Step | NIfTI, s | CPU, s | TIFF pages, s | CPU, s |
|---|---|---|---|---|
| Before (c6fdf5a) | 1.50 | 7.0 | 1.80 | 10.5 |
| Four threads write to the sockets, not one; blocks are halved in place and release their ring in any order; decoders keep their threads | 1.49 | 6.3 | 1.61 | 8.7 |
| Batches of 256 KiB, not 1 MiB | 0.96 | 5.8 | 1.12 | 8.4 |
| glibc keeps freed batches (by its environment variables) | 0.63 | 4.4 | | |
| The same by freeing one large block; batches of 512 KiB; 8 threads, not 16; plain TIFF pages are read as boxes (b2dcade) | 0.61 | 3.5 | 0.71 | 3.7 |

The first row of changes was the plan, and alone it gained almost nothing. The count of page faults, 430,000 for 2 GB, was the
clue. Each batch is allocated on one thread and freed on another, and glibc returned the memory to the kernel each time.

| Way to stop that | Outcome |
|---|---|
| `mallopt` | It works, but a library would overrule its program's settings |
| The same on the nodes too | No gain |
| Recycle the batches | The call layer owns and copies a message, so it needs a second, borrowing way to call. Not built |
| Free one block of 16 MiB | Chosen. It raises glibc's own moving threshold, and does nothing if the program has set one |

Also: in libstdc++ 12, `std::ranges::copy` from constant bytes is a plain loop and not `memmove`. Every `Bytes::append` used it.

## Wide scans

Nobody had tried a scan 8,000 voxels wide. Export cut its rows in two to keep blocks under 8 MiB, so each write was one piece
of a row, under the file's lock: 5.1 s for 3.5 GB. Blocks of whole rows take 1.5 to 1.9 s. Reserving the file's space first
took only the first figure to 4.3 s, and was dropped. Smaller blocks did nothing for small scans.

## Large planes

| Input | Found | Done |
|---|---|---|
| Lossless JPEG, 1531 × 1187 | 670 MB/s on 10 threads, because each was charged the memory of JPEG 2000 | 1,335 MB/s |
| Sharded zstd Zarr | 619 MB/s. A layer of chunks outgrows the cache, so each is decoded about three times, and ingest now has only 8 threads | Four threads decode each box: 1,416 MB/s. The repeated decoding remains |
| Blosc Zarr | That took the peak to 1,100 MB, past the budget. We blamed the raised threshold, but an eighth of it still gave 992 MB: each thread's heap kept its own peak of chunks | Dropped chunks are reused: 768 MB |

## An export's 2 s

An export failed only when it came to an extent with no holder. In a group of 256 nodes, two lost nodes share one extent in
32,000, which may be 2 GB into the scan; and on slow disks the first block alone took 4 to 5 s.

| Option | Why not |
|---|---|
| Fetch one extent of every pair of holders first | 32,000 fetches, and it misses a later loss |
| Fetch a doubtful extent at once, and let the gather judge | It queues behind the export's own blocks |
| Watch the engine's view of the nodes; when two have been absent for 0.8 s, search the blocks still to come for an extent of both | Chosen. It sends nothing but pings. An export now fails in an outage that it might have outlasted, which is what the promise says |

A copy that a running node has lost is still found only when it is asked for.

## Noise

This guest gives back freed memory to its host, and [touching it again is slow](fresh-memory.md). The second ingest into a
cluster on RAM disks took twice as long as the first, third and fourth, every time.

# The disk queue

One node with eight folders on one virtual disk of a 32-core AMD EPYC guest that other work kept busy. Figures are medians of three
runs, except for threads and tmpfs. One event loop reads 11,000 blobs of 28 KB a second from 100 MB/s disks. CPU includes the loop and the
checksum, and not the decoding.

    build/benchmarks/store_bench FOLDER io [aio | threads]

| | ext4, io_uring | ext4, `io_submit` | ext4, threads | tmpfs |
|---|---|---|---|---|
| Write and seal, one writer, MB/s | 1,069 | 1,000 | 900 | 772 |
| CPU for a read, in batches of 75, µs | 16 | 15 | 90 | 13 |
| In batches of 15 | 19 | 18 | 94 | 15 |
| In batches of 3 | 35 | 36 | 103 | 24 |
| Sleeps for a read, in batches of 75 | 0.08 | 0.07 | 2.6 | 0.08 |

| Batches of 75, ext4, io_uring | p99 wait, ms | Worst, ms | Answered as late |
|---|---|---|---|
| All healthy | 6.4 | 13.6 | 0.0% |
| The loop's turns take up to 3 ms | 8.4 | 12.0 | 0.0% |
| One drops to 20% | 5.8 | 13.8 | 9.1% |
| It drops on to 2% | 5.5 | 43.8 | 12.3% |
| The 1.4 s after it recovers | 5.4 | 8.8 | 2.7% |
| Beside an ingest at full speed | 6.5 | 11.4 | 0.0% |

A late read's wait ends at that answer; the other replica's time comes on top.

    build/benchmarks/store_bench FOLDER populate && build/benchmarks/store_bench FOLDER start

With 6,000 small segments on each of eight disks and the folders in the kernel's cache, the store starts in
23 to 30 ms and holds 20 MB. Loading all 48,000 indexes, one version after another, takes 3.4 s on
tmpfs, with other work on the machine.

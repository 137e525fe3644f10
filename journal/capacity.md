# Capacity, and what is left of a slice's CPU

This continues [a-smaller-sheet.md](a-smaller-sheet.md). **It found no further gain in a plain slice.**

## Capacity

`benchmarks/capacity.py` adds viewers in steps of 3 s, with TLS and disks in memory. Cells are slices a second in the best step that had under 1% late. Each is one run, and no slice was wrong.

| Cluster | Machine | bd74e83 | Now | Seconds that the vCPUs waited for their host |
|---|---|---|---|---|
| 3 nodes on 10 cores | AVX-512 | 130 | 154, with 0.6.0 | Not known |
| 3, 6 and 12 nodes, at once, on 10 cores each | AVX2 | 43, 133, 145 | 102, 161, at least 212 | 303; 10 |
| `tenth`, from 30 viewers | AVX2 | All late | 430, but 3.9% late | 1,222; 297 |
| `archive`, from 14 viewers | AVX2 | 47% late | 206 | 1,239; 537 |

**The AVX2 runs are void as comparisons,** since the host took far more from the old build. The first row gives 1.18 times. The aims for `tenth` and `archive` are still not shown.

## Each stage

CPU ms of a warm peak slice in 0.6.0, from one profile of 8 nodes and 8 viewers with AVX-512, at 37 reads. The floors are the earlier estimates, for a whole core with warm caches.

| Stage | Cost | Floor | Where its samples are |
|---|---|---|---|
| Interpolation | 5.6 | 1.9 | Along the chain of blends; no instruction has over 4% |
| Unpacking bricks | 4.2 | 1.6 | About a third behind stores to the sheet, and a fifth behind loads and prefetches |
| Listing and fetching bricks | 2.6 | 0.3 | 0.6 ms in the first two loads of each extent |
| Solving rows and listing pixels | 2.2 | 0.7 | |
| Coding tiles | 1.0 | 0.4 | |
| Decoding and pasting tiles | 2.0 | 1.0 | |
| The cache | 0.7 | 0.1 | |
| Plans, asks and credit | 1.3 | 0.6 | |
| TLS | 1.0 | 0.5 | |
| The kernel, reads, copies and the benchmark's checks | 6.7 | 2.2 | No function has 2% |
| All | 27.3 | 9.3 | |

The aim of 0.85 needs about 3 ms. We tried the one general remedy that was left, in `kernel_bench peak`, with all builds at once on one core.

| Plan, cut and merge, over the plain build's | AVX-512 | AVX2 |
|---|---|---|
| ThinLTO | 1.03, 1.00 | 0.97 |
| ThinLTO, guided by a profile of that very case | 1.02, 0.97 | 0.95 |

That is at most 1.3 ms, for a build in two passes, so it was not kept.

## 240 nodes against 24

Eight viewers of 0.6.0 shared ten cores with the nodes, which had 15 GB of cache in all. A slice took 56.1 ms against 33.7, which is **1.66 times**. It asked 63 nodes against 23, and made 121 reads against 38.

| Sampled ms a slice | 24 nodes | 240 |
|---|---|---|
| Nodes' serving threads | 25.0 | 34.9 |
| Clients | 8.7 | 11.1 |
| Upkeep, disks' threads and calls | 1.6 | 10.0 |

Two fifths of the rise is upkeep, at 5 ms a node and second, with no peak in it. With 400 viewers that would be 0.2 ms a slice. The other threads alone give 1.36 times.
They have more asks and reads, and 24 processes take turns on each core. We did not separate those causes.

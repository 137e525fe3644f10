# Statistics next to the disks

## The problem

A sum for each label of a 2.5 GB atlas took 7 s and moved 960 MB, since the client had to read both scans.

## The design

There is one new leaf, `summary`. It decodes a blob at bulk priority, and answers with the count, extremes, sum, sum of squares and bins of the voxels that the extent owns.
Each extent has its own answer, so hedges and retries cannot count anything twice.

**Sums are integers.** A float is m × 2^e, so m and m² are summed for each e. The client forms n·Σx² − (Σx)² in 1,024 bits, and only then rounds.
Doubles would make the result depend on the order of replies. A count for each distinct value is exact too, but for floats it is as large as the extent.

**Labels use the same leaf.** Two scans' extents lie on different nodes. The label scan is summarised first, and an extent whose minimum equals its maximum has one label.
The scan's sums for that extent go to that label. Only the other extents are fetched from both scans, and sorted by runs in the client.

| Option | Outcome |
|---|---|
| Fetch every label blob | Not built. The client would decode the whole label scan |
| Send each mask to the scan's holder | Built later, in place of the above: see [masks](#masks) |
| The scan's holder borrows the label blob | Not built. A leaf cannot wait for another node, and the caller's right to the second scan would have to travel |

## Figures

`benchmarks/peers/dask_statistics.py`: a 1024³ phantom of 2.1 GB, and balls as labels. Four nodes with disks in memory and the client shared two cores, as did dask's threads.
The machine's load was 35 to 58. These are three turns each, and include the command's start. dask finds only counts and sums, with `bincount`, and every count and mean agreed exactly.

| Case | Ours, s | dask, s | Times as fast (target: 5) | Moved, of the scan's bytes (target: under 1%) |
|---|---|---|---|---|
| No labels | 0.64, 0.64, 0.65 | | | 0.18%: met |
| No labels, 256 bins | 2.28, 2.29, 2.41 | | | 0.37%: met |
| 8 balls, 410 voxels across | 2.38, 1.68, 1.74 | 16.3, 14.5, 14.7 | 6.9 to 8.6: met | 10.8%: missed |
| 4,096 balls, 51 across | 4.78, 4.37, 3.67 | 13.8, 13.5, 11.1 | 2.9 to 3.1: missed | 65%: missed |

The misses have one cause: an extent that a label's surface crosses travels whole. The target's 10 GB was not run, since both copies did not fit the memory at hand.
A histogram divides once for each voxel, in scalar code. A table from stored value to bin should remove most of that for 8 and 16 bits.

Not measured: what a measurement costs viewers' p99, and separate machines. A node sums an extent on its network thread when the blob arrives, outside the accounting of turns.

## Masks

The holder of a label extent now answers with its runs, each row as a change to the row before, under Zstandard. The client counts boxes and centres from that, and passes it on in the ask to the scan's holder,
which sums each label. An extent with over 64 labels or 16 KiB of runs is still fetched, as is every extent where a node is of release 0.6.

These are single runs of the same inputs, on two cores at a load of about 100. dask was not timed again.

| Case | Seconds | Moved before | Moved now (target: under 1%) |
|---|---|---|---|
| 8 balls | 1.69 | 10.8% | 0.43%: met |
| 4,096 balls | 3.34 | 65% | 1.33%: missed |

A mask crosses the network twice. Predicting a row from the plane before, or sending masks from node to node, was not tried.

## Checks

Three nodes were upgraded from 0.5.0 one by one. With none or one upgraded, the command failed as `unavailable` in 0.04 s and said to upgrade the nodes. With two it printed the same figures as with three.
Two planted bugs, a float's lost sign and a mixed extent taken for one label, failed `tests/system/test_statistics.py`.

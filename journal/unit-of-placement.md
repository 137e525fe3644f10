# Placing single extents, or runs of four

## The problem

A hash scatters neighbouring extents over the nodes, so a client pastes their tiles all over its image. That traffic is
[about half of what a slice moves through memory](bricks.md#what-is-left). If four neighbours along x shared their holders, their
tiles could arrive together and write the same lines. The price is balance: a slice waits for its busiest node, and fewer, larger
units spread less evenly.

## The two variants

Commit a3faad3 hashes each extent. Its child c894850 hashes `extent / 4`, and differs in nothing else. They took turns on a fresh
32-vCPU Zen 3 guest (AVX2), three runs each, on identical traces. No slice was wrong or failed.

| Case | `microtome bench generate` |
|---|---|
| A | `tenth --seed 311 --viewers 22 --seconds 20` |
| B | `tenth --seed 312 --viewers 20 --seconds 20 --habits explorer --variant slow-disk` |
| C | `disk-bound --seed 313 --seconds 22` |
| D | `disk-bound --seed 313 --seconds 22 --variant slow-disk` |

Each cell has runs 1, 2 and 3, in milliseconds. A case has 18 to 37 jumps, so their p99 is the longest of them.

| Case | Unit | p50 | p99 | p99.9 | Longest jump | CPU a slice | Of that, clients |
|---|---|---|---|---|---|---|---|
| A | One | 16.1, 15.1, 16.5 | 30, 29, 32 | 39, 36, 42 | 27, 28, 31 | 59.0, 54.9, 60.4 | 12.0, 11.2, 12.3 |
| | Four | 14.8, 14.5, 14.5 | 27, 27, 28 | 36, 33, 35 | 26, 31, 25 | 55.2, 52.9, 54.5 | 10.7, 10.6, 10.6 |
| B | One | 14.4, 14.5, 15.3 | 28, 29, 31 | 34, 37, 38 | 28, 29, 30 | 53.2, 54.6, 58.6 | 10.8, 10.9, 11.6 |
| | Four | 14.2, 14.9, 13.5 | 28, 29, 27 | 35, 37, 33 | 37, 37, 36 | 54.8, 56.6, 51.6 | 10.4, 10.9, 10.1 |
| C | One | 14.5, 14.8, 15.4 | 34, 39, 34 | 90, 100, 87 | 95, 103, 96 | 50.0, 50.2, 52.2 | 9.0, 9.1, 9.4 |
| | Four | 14.5, 15.1, 14.9 | 39, 41, 39 | 99, 88, 97 | 102, 108, 105 | 50.0, 51.8, 50.2 | 8.8, 9.1, 8.8 |
| D | One | 15.4, 15.4, 15.6 | 44, 43, 43 | 106, 87, 100 | 113, 103, 109 | 50.5, 51.0, 51.8 | 9.1, 9.2, 9.3 |
| | Four | 15.3, 15.0, 16.4 | 42, 47, 47 | 103, 97, 98 | 114, 124, 140 | 49.7, 49.7, 53.8 | 8.8, 8.8, 9.5 |

Disk reads were alike: 15 to 17 a slice in A, 24 in B, and 308 or 309 in C and D.

## Reading them

Case A looks like 8% less CPU for runs of four. Most of that is the host. The check's CRC does the same work in every run, and
its median was 6% dearer in A's runs of single extents. Measured in CRCs, the nodes cost the same, and the clients cost 6% less
with runs on `tenth` and 4% less on `disk-bound`. **So the merge does gain: about 0.6 ms, or 1% of a slice's CPU.**

Where a slice waits for disks, runs lose. The median of the longest jump rose by 26% in B, 9% in C and 14% in D, and that of the p99
by 15% in C and 8% in D. Of these, only B's and D's jumps and C's p99 lie wholly outside the other variant's range.

These clusters are small, which is kind to runs. By calculation, the busiest node's share of 7,800 extents is this multiple of the mean:

| Nodes | Single extents | Runs, where the plane holds all four |
|---|---|---|
| 6 | 1.03 | 1.06 |
| 24 | 1.11 | 1.22 |
| 240 | 1.52 | 2.11 |

## The choice

Single extents (d22a6d0). Runs save 1% of the CPU, lengthen the slices that are already the slowest, and should do worse on the
240 nodes that the design is for. They would also need a second rule of placement, since released data was placed extent by extent.

We did not run 240 nodes, longer runs or cubes of extents.

# Slabs on several cores

An enlarged slab's extents come whole, and [the client cuts them on one thread](real-scans.md). An oblique sample costs 1.2 to 1.5 ns in 16 bits, about half of it in the general kernel, so the large gain left is to use more cores.

2171c564 puts such extents off, and then cuts those whose pixels do not overlap on up to eight threads. Its pixels are exact. **It showed no gain, and was not kept.**

Cells are the median ms of nine oblique slabs of 1024² × 33, from real MR scans through Python and four TLS nodes, in three turns on ten cores.

| Slab | One thread | Several |
|---|---|---|
| `uint16` maximum | 50, 33, 43 | 40, 43, 40 |
| `uint16` mean | 45, 42, 49 | 50, 49, 58 |
| `float32` maximum | 83, 83, 106 | 104, 110, 99 |
| `float32` mean | 137, 177, 166 | 140, 210, 198 |

The client's CPU time was at most 1.5 times its wait, so the threads seldom ran together. We did not find out why. The machine's load was over 160, and may have reached those cores.
A step may also begin after each reply, with too few extents to share, and those are neighbours. Repeat it on an idle machine, and count the extents of each step.

# Prefetch depth

## The problem

A moving viewer needs about 450 extents that its last slice did not. Those that no cache holds are read while the viewer waits. The
client can predict the plane some steps ahead, so that nodes read them early. A wrong guess costs disk time and cache.

## On and off

Each row is one run of commit 387a931 on the development guest (32 vCPUs, AMD EPYC). Each pair shares a trace. Times are milliseconds.

| Scenario | `--prefetch` | p50 | p99 | p99.9 | Longest | Reads a slice | Disks busy | CPU a slice |
|---|---|---|---|---|---|---|---|---|
| `tenth --seed 104 --viewers 25 --seconds 20` | 0 | 8.3 | 16.6 | 21.8 | 24 | 36 | 4% | 36.2 |
| | 2 | 8.4 | 15.5 | 20.9 | 24 | 40 | 4% | 35.9 |
| `disk-bound --seed 103 --seconds 26 --variant slow-disk,very-slow-disk` | 0 | 8.4 | 59.2 | 125.8 | 307 | 290 | 36% | 34.9 |
| | 2 | 7.2 | 39.4 | 77.5 | 113 | 334 | 40% | 33.7 |

In `tenth` the difference is within the noise: its viewers share most cached extents, and its disks are nearly idle. That evidence
alone would not justify prefetch. In `disk-bound` it takes a third off the p99 for 15% more reads. Before any fault the p99 fell
from 43 to 27 ms, and beside the disk at 2% from 101 to 61 ms. (Another run with prefetch, on a starved host, was far worse: see
[moving reads](moving-reads.md).)

The default stays at two steps. **Depths other than 0 and 2 were not measured in these runs**, so two is shown to beat none, and not to be the best.
Prefetch cannot foresee a jump, and jumps are what hard disks miss the target on.

## An earlier and worse result

Before the kernel's own prefetching, the smaller window and the backing of the cache, we compared commit f2a9e2a with the baseline,
530fa53, on a fresh 32-vCPU EPYC guest (`tenth --seed 11 --viewers 40 --seconds 20`).

| Commit | CPU a slice, three runs |
|---|---|
| 530fa53 | 72.9, 76.5, 96.7 |
| f2a9e2a | 64.8, 69.1, 71.5 |

The medians' ratio was 0.90, and both were overloaded, with p99s of 5.7 to 16 s. A later comparison, with 387a931,
has a ratio of 0.78, on another guest and seed, and is still overloaded at 40 viewers. The baseline's own median moved from 76.5 to 92.4 ms
between the two, so only runs that take turns on one guest can be compared.

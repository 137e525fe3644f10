# Asking the preferred holder, or the less busy one

## The problem

Each extent has two holders. Always asking the same one leaves a slice's load as uneven as the hash makes it. Asking the one with
less work is the usual cure, but then both read, decode and cache the extent. The question was which effect is larger.
[Moving reads away from a slow disk](moving-reads.md) is a separate mechanism, and both variants have it.

## The two variants

Commit d22a6d0 asks the preferred holder. Its child 96dc138 asks the holder that owes this client fewer extents, and the preferred
one in a tie. They took turns on a fresh 32-vCPU Zen 3 guest (AVX2), three runs each, on identical traces. No slice was wrong or failed.

| Case | `microtome bench generate` |
|---|---|
| A | `tenth --seed 321 --viewers 22 --seconds 20` |
| B | `tenth --seed 322 --viewers 20 --seconds 20 --habits explorer --variant slow-disk` |
| C | `disk-bound --seed 323 --seconds 22` |
| D | `disk-bound --seed 323 --seconds 22 --variant slow-disk` |

Each cell has runs 1, 2 and 3. Times are in milliseconds. A case has 9 to 37 jumps, so their p99 is the longest of them.

| Case | Holder | p50 | p99 | Longest jump | CPU a slice | Reads a slice | Disks busy |
|---|---|---|---|---|---|---|---|
| A | Preferred | 16.3, 16.2, 16.1 | 32, 32, 31 | 34, 42, 39 | 59, 59, 58 | 22, 18, 19 | 2% |
| | Owes less | 18.5, 22.9, 20.7 | 40, 56, 48 | 53, 56, 96 | 66, 69, 68 | 171, 171, 170 | 14% |
| B | Preferred | 14.8, 15.1, 14.8 | 27, 27, 27 | 34, 28, 35 | 56, 57, 57 | 23, 23, 23 | 2% |
| | Owes less | 17.5, 18.4, 18.7 | 42, 46, 43 | 56, 54, 75 | 72, 73, 74 | 241, 241, 241 | 17% |
| C | Preferred | 15.7, 14.8, 15.1 | 34, 30, 32 | 98, 85, 82 | 55, 52, 51 | 352, 352, 352 | 42% |
| | Owes less | 902, 873, 942 | 6,344, 6,781, 6,383 | 6,776, 6,829, 6,750 | 102, 100, 102 | 953, 957, 951 | 98% |
| D | Preferred | 16.8, 16.3, 16.1 | 34, 36, 35 | 99, 95, 94 | 56, 54, 54 | 355, 355, 355 | 44% |
| | Owes less | 922, 843, 844 | 6,065, 6,098, 6,783 | 6,647, 6,624, 6,860 | 105, 103, 106 | 945, 935, 940 | 98% |

## The choice

The preferred holder (9a5137f). It won every case in every run.

Steering multiplies the reads by nine or ten on `tenth`, where the scans nearly fit the caches if each extent is cached once. The
p99 rises by 51 to 59%, and the CPU by 16 to 29%. On `disk-bound` it needs 2.7 times the reads, which is more than the disks can do, so
waits grow for as long as the trace lasts.

It does not help with a slow disk either. It counts what a node owes, not a disk, and the extra reads fall on the slow
disk too. In B the slow disk was busy for 7% of the run with the preferred holder, and for 48% with steering.

## What this does not show

There was little to gain here: on 24 nodes the busiest has [11% more than the mean](unit-of-placement.md#reading-them). On 240 it has 52%
more, and we did not run that. Nor did we try caches large enough to hold everything twice. The variant is also the simplest one: it
has no threshold and no memory, so one viewer's next slice may ask the other holder.

A later commit, 11800a5, steers only a bounded share of one node's extents, and only after that node has lagged slice after slice.
These runs predate it.

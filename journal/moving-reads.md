# Moving reads between replicas

## The problem

A peak slice in `disk-bound` takes about 330 reads from 48 disks, so nearly every slice that misses the cache waits for the
slowest disk. The disks are 40% busy, and one at a fifth of its speed gets twice the work that it can do. Each extent has a second
holder. The question was whether sending reads there is worth its code.

## On and off

One trace: `disk-bound --seed 103 --seconds 26 --variant slow-disk,very-slow-disk`. Figures are the p99, in milliseconds, of the 5 s
before the first event and after each. These are all the runs of it with the default prefetch.

| Moving | Commit | Guest | Before | At 20% | At 2% | Extents moved a slice | Busiest disk |
|---|---|---|---|---|---|---|---|
| On, and no slow disk | 387a931 | Development | 30 | 48 | 53 | 0 | 41% |
| Off (`--no-shift`) | 387a931 | Development | 27 | 3,803 | Failures; the median was 32,400 | 0 | 90% |
| On | 387a931 | Development, 110 s stolen by the host | 28 | 68 | 2,678 | 3.5 | 56% |
| On | 387a931 | Development, 0.5 s stolen | 27 | 48 | 61 | 2.7 | 51% |
| On | 75fb31a | Fresh 32-vCPU EPYC | 41, 46, 40 | 61, 58, 55 | 76, 83, 69 | 2.7 | 51% |
| On | a0595de | Development | 27 | 48 | 61 | 2.7 | 50% |

With moving off, 552 of 3,773 slices failed: 131 as `overloaded`, 417 as `superseded` and 4 as `unavailable`. Those four broke the
`unavailable` promise, and arriving scans slowed from 24 to 6 MB/s. With it on, no slice failed in any run.

So it stays on. Moving three extents of a slice's 7,800 is the difference between 48 ms and 4 s.

## Wrong guesses

- We first compared each fault with the 5 s before it, and read 27, 48 and 61 as a slow disk doubling the tail. The same trace
  with no fault gives 30, 48 and 53: those stretches are heavier. Only the same seconds of the same trace can be compared.
- The first run's 2,678 ms led to [a change of rule](who-may-bounce.md), and the next run gave 61 ms. But so did a second run of the
  old rule on a quiet host, and three more gave 69 to 83. The collapse was seen once in five runs of the old rule, when the guest was
  starved of CPU. These runs show that the new rule costs nothing. They do not show that it cures the collapse.

## What is left

Run both rules with the CPU deliberately starved. A node that returns with a cold cache also needs work: in `tenth` it gave the longest
waits of any fault, 453 ms on the development guest and 1,339 ms on a fresh one. We have not traced those slices.

## Too few disks to move to

With disks 60% busy (`disk-bound --seed 309`), a slow disk tripled the tail, where at 40% it had added a fifth at most. A node chose an extent's disk from a hash that was the same on both holders. So a
slow disk's reads all went to the disk of the same number on five other nodes, and added a fifth to each. Letting each node hash its own way spreads them over forty.

Two runs each, in turn, on a Zen 5 guest:

| Hash | p99 before | At 20% | At 2% | Busiest disk |
|---|---|---|---|---|
| The same on both holders | 25, 25 | 67, 94 | 79, 55 | 70%, 71% |
| Each node's own (e928c9b) | 26, 26 | 38, 51 | 37, 48 | 65%, 68% |

At 38% busy (`--seed 909`, one run each) it made no difference: 77 and 71.

The shared hash has a use: only one pair of disks in eight shares any extent, so a double failure is less likely to lose data. We keep it above 16 nodes, where a slow disk has at
least 16 to cover for it and where there are enough disks for the odds to matter.

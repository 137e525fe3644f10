# What 0.8 costs on one machine

The new routing and hedging are meant for busy hosts. On quiet ones the target was no worse a p99 and at most 5% more CPU. These runs do not show that it is met.

0.7.2 (dbc9d368) and 2ed681ab ran `benchmarks/one_machine.py` by turns, three times each, on a 32-vCPU AMD EPYC guest without AVX-512. The seed was new, TLS was on and the disks were in memory.
Cells list each run, and times are in ms unless marked. No slice was wrong, and none failed with an error. The guest ran nothing else, but its host was not steady.

## Calm

`tenth` in eight racks, with 20 viewers: 3,325 scored slices, none of them late.

| | 0.7.2 | 2ed681ab |
|---|---|---|
| Time that the host took | 0.2%, 0.1%, 1.3% | 4.6%, 15.7% (void), 0.1% |
| p50 | 13.4, 13.1, 14.7 | 14.6, 19.9, 13.8 |
| p99 | 25.2, 22.2, 26.1 | 29.4, 83.2, 24.1 |
| CPU a slice | 52.5, 49.1, 54.4 | 55.6, 58.0, 54.5 |
| Disk reads a slice | 23.5, 17.2, 18.7 | 63.1, 50.8, 64.4 |

The median CPU rose by 5.9%. The one quiet run of the new code took 3.8% more than the old median, and its p99 lay within the old range.
Disk reads tripled, in that run too, so stolen time does not explain them. The cause was not traced.

## A rolling stop

The same cluster had 30 viewers. A rack of three nodes got SIGTERM at 7 s and another at 14 s, and each restarted 3 s later. A dropped slice is infinitely late.

| | 0.7.2 | 2ed681ab |
|---|---|---|
| Time that the host took | 2.2%, 8.8%, 0.6% | 0.4%, 0.1%, 0.1% |
| p99 in the 2 s before any stop | 162, 57, 43 | 62, 164, 62 |
| p99 in the 3 s after the first stop | 154, 164, 111 | 110, 203, 183 |
| In the 3 s after the second | 132, ∞, 129 | 84, 145, 128 |
| In the 5 s after the first, which include the restart | 191, ∞, 128 | 151, ∞, ∞ |
| In the 5 s after the second | 208, ∞, 134 | 254, ∞, 217 |
| Longest wait in those 10 s | ∞, ∞, 214 | ∞, ∞, ∞ |
| Late or dropped, of about 6,300 | 53, 580, 3 | 52, 175, 85 |
| Dropped | 19, 392, 0 | 16, 98, 35 |
| Disk reads a slice | 45, 47, 40 | 69, 61, 69 |

Handing reads over across 1.5 s shows no gain here. The new code had the quieter host, and each of its runs was worse than the old code's quiet one. Its p99 is always higher once the restart is included.
Thirty viewers need about 26 of the 32 cores, so this load was a poor choice for isolating the handover.

## Growth

Twenty nodes held 4 GB, and five more joined at 6 s. Thirty viewers cut slices of 1200 × 1000, and began to ask the new nodes at 10.2 to 10.5 s. The p99 before was 8 to 10 in every run.

| 7,191 slices from 6 to 22 s | 0.7.2 | 2ed681ab |
|---|---|---|
| p99 | 270, 22, 239 | 13, 10, 10 |
| Longest wait | 535, 133, 521 | 34, 31, 28 |
| Over 200 ms | 110, 0, 87 | 0, 0, 0 |

## Ingests

Fifty phantoms of 64³ took 7.30, 7.75 and 7.43 s with 0.7.2, and 6.51, 6.19 and 5.96 s with the new code. One of 1500 × 1500 × 600 took 1.31, 1.30 and 1.31 s, and 1.25, 1.22 and 1.20 s.

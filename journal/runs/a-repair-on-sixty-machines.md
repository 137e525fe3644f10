# A repair and a crowd on sixty machines

**The question, written before the run.** Repair now has every taker copy at once, which only a simulation and one machine have tried. What rate does a taker reach on separate machines, and do viewers notice?
Do the new deals for whole cubes, and the new order on the disks, hold there too? Sixty machines give a rack of five, and four cells that repair side by side.

**The answer: 40 of the 55 nodes left copy at once, at a median of 40 MB/s.** Most 5 s had under 1% of slices late, but not all. No slice was wrong.

## Method

`benchmarks/machines` ran on 60 storage machines and 50 client machines, with 600 GB of scans in whole cubes, TLS, and the layout for long reads. The code was that of 0fc6dced. There were two visits, and no run of 0.7.2.
The first had machines without AVX-512, of which 3 to 7% were slow in any second. The second had AVX-512, and 20% were slow. Every run is void as an absolute figure, and starved client machines are left out.

## The repair

A rack of five died at 15 s, and its repair began at 45. The first visit measured no rate: the script read a counter that leaves out io_uring's writes, and had been rehearsed only on tmpfs.

| From, s | 15 | 40 | 45 | 50 | 55 | 60 | 65 | 70 | 75 | 80 | 85 | 90 | 95 | 100 | 105 | 110 | 115 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| GB/s written | 0.03 | 0.03 | 0.89 | 1.65 | 1.61 | 1.49 | 1.57 | 1.52 | 1.03 | 0.71 | 0.47 | 0.52 | 0.84 | 0.47 | 0.13 | 0.21 | 0.09 |
| Nodes copying | 0 | 0 | 40 | 40 | 40 | 38 | 35 | 33 | 27 | 26 | 19 | 31 | 39 | 24 | 8 | 10 | 3 |
| Their median MB/s | | | 21 | 38 | 39 | 40 | 42 | 43 | 31 | 17 | 14 | 10 | 17 | 17 | 8 | 19 | 22 |
| Late, % | 3.8 | 0.8 | 0.2 | 0.8 | 0.7 | 1.4 | 0.7 | 0.9 | 0.5 | 0.4 | 0.1 | 0.1 | 0.1 | 2.0 | 2.5 | 1.0 | 0.6 |
| Late in the first visit, % | 6.3 | 1.3 | 0.1 | 4.3 | 5.7 | 2.4 | 0.7 | 0.7 | 0.2 | 1.1 | 0.7 | 0.6 | 0.4 | 0.2 | 0.2 | 0.2 | 0.2 |

About 64 GB were copied, seven tenths of them in the first 30 s. The run ended before the last takers had, and it did not ask `status` whether the repair was whole.
The start is quiet now: 0.7.2 had 37% late in its first 3 s on 240 machines. It copied 1 GB/s there, with four times the nodes.

At 40 MB/s a taker, [the simulation](../scheduling-repair-by-takers.md#in-simulation-at-true-counts) gives 19 minutes for a rack at 45 TB. That is the rate which the odds of loss already assume at peak load.
In the first visit the machines reached the 60% of busy time at which takers stop speeding up, and up to 6% of slices were late. So that bound is too high for machines whose network costs them CPU.
Near 110 s of that visit a second node logged the rack as lost, so the controller seems to have moved. We did not find why.

## Where the time goes

The calm peak, as means in ms from the request.

| | Without AVX-512: typical; slowest 1% | With it, on busier hosts |
|---|---|---|
| Planned and sent | 0.1; 1.6 | |
| Half of about 45 nodes have answered | 12.0; 39 | 11.1; 54 |
| 90% have | 17.7; 52 | 17.0; 75 |
| The last has | 21.1; 69 | 25.5; 108 |
| An ask among the first 90%: for its node's thread; disks; cutting; network | 0.5; 0.0; 0.7; 10.2 | 0.4; 0.0; 0.5; 9.5 |
| The last ask of the slowest 1%: for its thread; disks; network | 5.8; 0.9; 52 | 4.5; 1.7; 81 |
| p50; p90; p99 | 22; 34; 52 | 26; 41; 82 |
| Late, %; with starved clients | 0.00; 2.7 | 0.04; 3.0 |
| CPU a slice: nodes; client | 44.7; 9.4 | 33.3; 8.0 |
| The median storage machine was busy | 43% | 34% |

The limit is the 17 ms by which 90% have answered, so the p99 is 2.9 and 4.8 times that. The aim is 2.
The slowest 1% are now slow from their first half on, in the network or the client's socket. So what is left is mostly not one node, and a hedge cannot mend it. Pauses of the client's machine are our guess.

A cold start's first second had 3 to 19% late in the first visit, and 13 and 36% in the second. [Earlier runs](cubes-on-sixty-machines.md#bad-days) had 21 to 58%, but on other hosts, so the new layout's part is not known.
A crowd of 75 had 1.4 and 0.3% late, with 20 and 3% in its worst second.

## A mistake

Twice a load was started on each machine as soon as its own `start` ended. Only the first machine waits for all nodes, so the first scans were placed on the 25 that had joined, and filled them.
The two visits took 165 core-hours.

# Cubes and whole copies on sixty machines

**The question, written before the run.** One machine has no slow hosts and no links. What does asking by the cube gain on separate machines?
And does a second copy that is whole shorten the tail beside slow hosts and a dead rack? It locks 0.7.2's readers out of new scans, so it must.
Sixty storage machines are the fewest that have four cells and several slow hosts.

**The answer: cubes with whole copies take 0.82 of the CPU, 0.6 of the p90 and 0.7 of the p99.** Over half of the saving in CPU needs the whole copies. A dead rack is no better for them. Stand-ins showed no gain.

## Method

`benchmarks/machines` ran on 60 storage machines of 4 cores with AVX-512, 50 client machines and a scanner, with TLS. The 250 GB of scans were stored twice, by a client of 0.7.2 in stripes and by 27d5a03e whole,
and each run's trace named one set. A first try with 450 GB filled some disks, probably by [a mistake](a-repair-on-sixty-machines.md#a-mistake) in our steps. All nodes ran 27d5a03e, so the rows of older clients lack only what changed in the nodes' reads.
The hosts were busy: 18 to 36% of the storage machines lost over 30% of each second. Every run is void as an absolute figure, and starved client machines are left out. No slice was wrong.

## Calm

The rows are in the order in which they ran.

| Client | Copies | Stolen, median machine | p50 | p90 | p99 | Late, % | Nodes' CPU; client's, ms | Nodes asked |
|---|---|---|---|---|---|---|---|---|
| 0.7.2 | Striped | 11% | 43 | 74 | 110 | 0.00 | 39.9; 13.3 | 51 |
| Cubes | Striped | 10% | 30 | 47 | 79 | 0.01 | 38.5; 10.1 | 52 |
| Cubes | Whole | 10% | 27 | 42 | 70 | 0.03 | 35.0; 8.1 | 44 |
| Tiles, with the shared lag (302beffd) | Striped | 11% | 38 | 63 | 111 | 0.10 | 40.1; 13.6 | 52 |
| Cubes, hedged before 20 ms too | Whole | 9% | 28 | 44 | 116 | 0.22 | 34.7; 8.6 | 45 |
| Cubes | Striped | 13% | 42 | 68 | 112 | 0.13 | 39.5; 12.0 | 53 |
| Cubes | Whole | 17% | 31 | 47 | 80 | 0.07 | 35.7; 8.8 | 44 |

With stripes, every cube that leaves a slow node is broken up into tiles.

## Bad days

| | Striped: late %; in the worst second | Whole |
|---|---|---|
| A rack dies | 1.5, 4.3; 9, 39 | 5.2, 1.0; 39, 12 |
| Three viewers in four on one plane | 4.3; 22 | 2.2; 13 |

In the worst of those, 92% of the slowest slices waited 2 s for the disk of one slow host, which was the only holder left. A machine's eight modelled disks share one virtual disk, and it slows with its host.
Each run's first two seconds are a cold start, with 21 to 78% late. In the one that we traced, the slowest asks were not hedged for 755 ms, because a job that is slow as a whole is patient.

## Stand-ins

8b66e1d1 lets a node outside the cell copy and cut a cube whose holders are both slow. Clients switched it by turns.

| | Stolen | p50 | p90 | p99 | Late, % | CPU, ms | Reads |
|---|---|---|---|---|---|---|---|
| Calm, without | 9%, 8% | 27, 27 | 41, 42 | 65, 69 | 0.06, 0.00 | 42, 42 | 49, 49 |
| Calm, with | 12%, 15% | 30, 33 | 47, 50 | 92, 97 | 0.08, 0.15 | 46, 47 | 65, 66 |
| A rack dies, without | 19% | 50 | 108 | ∞ | 3.6 | 45 | 54 |
| A rack dies, with | 10% | 34 | 56 | 181 | 0.9 | 49 | 71 |

In each pair the run with less stolen time won, so the waits show nothing. The cost is clear: a tenth more CPU and a third more reads.

## Where a node's time goes

One node was profiled for 10 s, with whole copies. These are ms a slice, scaled to the nodes' 35.

| Sampling | Folding and transposing bricks | Listing bricks and strokes | Straightening and coding | The cache's directory | The cipher | Linux | The rest |
|---|---|---|---|---|---|---|---|
| 7.5 | 5.8 | 4.0 | 4.2 | 0.9 | 1.2 | 5.8 | 5.6 |

Every stage takes about 1.6 times what it did on one machine. The virtual network's own process took another third of that, which no figure here counts.

The visit took 215 core-hours.

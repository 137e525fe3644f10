# Performance beside earlier commits

Two commits take turns on one machine, three runs each, and replay the same trace of [the benchmark](../../benchmarks/README.md). Each
comparison had a fresh guest that ran nothing else, with 32 vCPUs of an AMD EPYC (Zen 3, AVX2 only) and 125 GiB of memory.
[The targets](one-machine.md) are measured on a faster processor.

- At 15 viewers, the p99 is half the baseline's and a slice takes about 30% less CPU.
- On a quiet host this machine held 34 viewers, in two runs of 9ce6e75. A busy host can overload it with 30.
- **No commit holds 40 viewers on it.** All its cores are then busy and waits grow with the length of the trace, so compare only the CPU.
- On 240 local nodes, a kill during an ingest leaves the p99 at 43 ms, where 1a434d0 has 891. On 24 nodes, the p99 after a freeze is 14% higher than it was, or 6% lower under stalls.

The tables list every run, in order. A ratio is the newer commit's median over the older's. Times are in milliseconds, and CPU and
disk reads are for one slice. No slice was wrong or failed.

*Host* is the seconds that the vCPUs waited, in all, for the host's. Where a commit's turn has several runs, they share that figure. The older
commit goes first, and the first turn on a fresh guest is usually the slowest.

## Beside 0.3.0

This sets 243f242, a late commit of 0.4.1, beside 683bf72. The guest had 32 vCPUs of an AMD EPYC. Each cell has the three runs in order. No slice was wrong.

| What | 683bf72 | 243f242 |
|---|---|---|
| `tenth --seed 4401 --viewers 15 --seconds 14`, with TLS: p99 | 22, 22, 21 | 22, 33, 22 |
| The same: p99.9 | 28, 28, 25 | 24, 42, 27 |
| The same: CPU | 52.0, 53.7, 49.7 | 51.7, 60.4, 49.2 |
| `archive --seed 81530 --viewers 20 --seconds 16`, with TLS: p99 | 11,064, 20,097, 13,657 | 501, 489, 414 |
| The same: CPU | 145, 182, 149 | 88, 90, 96 |
| Seconds to ingest 4.2 GB of random raw voxels into six local nodes, all in memory | 3.58, 3.69, 3.66 | 4.03, 3.83, 3.56 |
| `benchmarks/cluster_scale.py`: of 400 commands at once on 240 nodes, those that failed | 13, 29, 12 | 0, 0, 0 |
| The same: seconds to start the cluster for the first time | 3.9, 3.5, 3.4 | 6.3, 5.2, 4.1 |
| The same: seconds to restart it | 3.3, 3.5, 3.2 | 4.2, 5.6, 4.7 |
| Host, for all of these together | 4, 117, 1 | 84, 100, 1 |

`archive` with 24 viewers overloaded both 683bf72 and an early commit of 0.4.0.

## Beside the baseline, 530fa53

| Viewers | Commit | p50 | p99 | p99.9 | Jumps' p99 | CPU | Nodes | Clients | Reads | Ingest, MB/s | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 15 | 530fa53 | 24.9 | 1,200 | 1,642 | 977 | 83.1 | 55.1 | 20.9 | 63 | 106 | 57 |
| | c36c56c | 14.4 | 24.2 | 31 | 24 | 54.3 | 39.8 | 11.1 | 32 | 106 | 29 |
| | 530fa53 | 23.9 | 49.2 | 56 | 52 | 74.2 | 47.9 | 19.5 | 55 | 106 | 40 |
| | c36c56c | 14.0 | 24.9 | 36 | 24 | 52.5 | 38.4 | 10.7 | 32 | 107 | 18 |
| | 530fa53 | 22.4 | 49.6 | 61 | 48 | 72.9 | 47.8 | 18.5 | 53 | 106 | 12 |
| | c36c56c | 14.3 | 25.2 | 36 | 24 | 53.5 | 39.2 | 10.9 | 32 | 107 | 9 |
| | **Ratio** | **0.60** | **0.50** | **0.58** | **0.46** | **0.72** | **0.82** | **0.56** | **0.58** | **1.01** | |
| 40 | 530fa53 | 7,866 | 13,839 | 14,355 | 12,535 | 89.7 | 55.9 | 29.9 | 86 | 60 | 16 |
| | 47641ef | 2,337 | 6,236 | 7,046 | 6,130 | 65.7 | 47.3 | 15.8 | 57 | 82 | 15 |
| | 530fa53 | 8,505 | 14,131 | 15,005 | 13,344 | 91.7 | 57.5 | 30.4 | 90 | 61 | 53 |
| | 47641ef | 2,273 | 6,115 | 6,400 | 5,260 | 63.6 | 46.2 | 14.9 | 64 | 86 | 8 |
| | 530fa53 | 4,915 | 9,846 | 10,509 | 8,816 | 77.5 | 50.1 | 24.1 | 86 | 74 | 2 |
| | 47641ef | 2,652 | 6,134 | 6,940 | 6,134 | 65.3 | 47.0 | 15.7 | 57 | 85 | 9 |
| | **Ratio** | **0.30** | **0.44** | **0.48** | **0.49** | **0.73** | **0.84** | **0.52** | **0.66** | **1.39** | |

Part of the gain comes from [smaller extents in memory](../bricks.md), with which these scans nearly fit the caches. An archive
far larger than its caches will gain less.

## Beside an early release, 1a434d0

### 240 nodes on one machine

Five viewers read from 240 nodes over TLS while scans arrive, and a node is killed during an ingest. *After the kill* is the next 5 s.

| Commit | p50 | p99 | p99.9 | p99 after the kill | CPU | Host |
|---|---|---|---|---|---|---|
| 1a434d0 | 20.5 | 760 | 951 | 891 | 175 | 179 |
| c36c56c | 19.6 | 46 | 80 | 58 | 138 | 49 |
| 1a434d0 | 21.2 | 854 | 966 | 905 | 186 | 7 |
| c36c56c | 17.1 | 42 | 60 | 42 | 132 | 13 |
| 1a434d0 | 20.4 | 720 | 860 | 844 | 179 | 4 |
| c36c56c | 17.8 | 43 | 57 | 43 | 134 | 11 |
| **Ratio** | **0.87** | **0.06** | **0.06** | **0.05** | **0.75** | |

In three other pairs, with 7a37e13 and seed 1105, a scan of 400 MB was ingested in 1.2 to 1.5 s, where the release took 2.0 to 2.4 s.

The [work that was saved](../an-arriving-scan-at-240.md#the-second-look) fell on all 240 nodes at once, and here they share 32 cores. Separate machines will gain less.

### A frozen node

26 viewers read from 24 nodes, in the same turns as above.

| Commit | p50 | p99 | p99.9 | p99 after the freeze | After it resumes | CPU |
|---|---|---|---|---|---|---|
| 1a434d0 | 18.3 | 47.3 | 68 | 57.7 | 36.4 | 53.8 |
| c36c56c | 18.2 | 48.0 | 79 | 60.4 | 34.3 | 55.0 |
| 1a434d0 | 16.1 | 39.5 | 60 | 53.5 | 29.9 | 54.1 |
| c36c56c | 16.7 | 40.0 | 72 | 61.0 | 31.5 | 54.6 |
| 1a434d0 | 16.5 | 37.2 | 58 | 49.5 | 33.5 | 54.9 |
| c36c56c | 16.7 | 43.0 | 75 | 64.8 | 32.0 | 54.5 |
| **Ratio** | **1.01** | **1.09** | **1.26** | **1.14** | **0.96** | **1.01** |

On another guest, 24 viewers use TLS over a loopback that blocks one direction of a connection for 60 ms at one packet in 2,000. The trace ends 2 s after the kill.

| Commit | p50 | p99 | p99.9 | p99 after the freeze | After a kill | CPU |
|---|---|---|---|---|---|---|
| 1a434d0 | 24.1 | 98 | 143 | 114 | 130 | 65.6 |
| c36c56c | 22.2 | 87 | 132 | 99 | 123 | 64.8 |
| 1a434d0 | 22.1 | 93 | 132 | 110 | 99 | 65.4 |
| c36c56c | 22.3 | 94 | 130 | 104 | 109 | 65.2 |
| 1a434d0 | 21.2 | 92 | 132 | 111 | 109 | 64.6 |
| c36c56c | 20.2 | 94 | 138 | 107 | 115 | 63.3 |
| **Ratio** | **1.00** | **1.01** | **1.00** | **0.94** | **1.05** | **0.99** |

### Overload

42 viewers ask for 630 slices a second, which is more than this machine can cut. The newer build is cfab634 with a first form of c36c56c's
[two limits](../overload.md). *Rate* is slices a second, until the last is delivered.

| Build | Rate | p50 | p99 | Reads | Host |
|---|---|---|---|---|---|
| 1a434d0 | 360 | 6,711 | 11,208 | 80 | 140 |
| With the limits | 500 | 1,952 | 3,870 | 12 | 54 |
| 1a434d0 | 450 | 3,167 | 6,422 | 59 | 2 |
| With the limits | 520 | 1,361 | 3,387 | 13 | 2 |
| 1a434d0 | 490 | 1,869 | 5,243 | 61 | 0 |
| With the limits | 510 | 1,907 | 3,672 | 10 | 1 |
| **Ratio** | **1.13** | **0.60** | **0.57** | **0.20** | |

The release's first run had a busy host. In the last pair the rate gains only 3%.

## Repeating it

| Comparison | `OPTIONS` |
|---|---|
| Baseline, 15 viewers | `--seed 7110 --viewers 15 --seconds 20 --habits explorer` |
| Baseline, 40 viewers | `--seed 611 --viewers 40 --seconds 20` |
| 240 nodes | `--seed 7112 --nodes 240 --cache-mb 128 --viewers 5 --seconds 22 --variant kill` |
| A frozen node | `--seed 7111 --viewers 26 --seconds 24 --variant freeze` |
| Stalls | `--seed 7113 --viewers 24 --seconds 28 --variant freeze,kill` |
| Overload | `--seed 1106 --viewers 42 --seconds 14` |

    git worktree add ../old 530fa53    # or 1a434d0
    (cd ../old && ./run build) && ./run build
    build/bin/microtome bench generate tenth OPTIONS --out /tmp/scenario
    for run in 1 2 3; do
      ../old/build/bin/microtome bench run /tmp/scenario --work /dev/shm/work --out /tmp/old-$run
      build/bin/microtome bench run /tmp/scenario --work /dev/shm/work --out /tmp/new-$run
    done

For 240 nodes and stalls, add `--tls` to `bench run`. For stalls, put `benchmarks/with_stalls.sh 50 60` before it.

The figures are in each result's `summary.json`, except rates and ingests' times, which come from its `history.jsonl`.
Each commit replays with its own `bench run`. One difference counts against the baseline: later commits' viewers fetch one slice before the
clock starts, to finish connecting. The first 5 s are not scored in either.

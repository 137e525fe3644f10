# Performance on one machine

These are runs of [the benchmark](../../benchmarks/README.md), with the nodes, the viewers and the arriving scans on one guest: 32 vCPUs of
an AMD EPYC (Zen 5, AVX-512) and 125 GiB. Disks are folders in RAM behind a throttle. Waits and CPU are in milliseconds.

    microtome bench generate SCENARIO OPTIONS --out /tmp/scenario
    microtome bench run /tmp/scenario --work /dev/shm/work --out /tmp/result

The runs are of commit 47641ef. † marks 4f172ff, ‡ marks e72d595 and § marks c36c56c. They differ from it in handling faults and overload, and not in cutting. No slice
in them was wrong or failed. A slice has 4.8 of its 5.24 million pixels inside the scan, touches about 7,830 extents and takes 4.3 MB on the wire.

**The host's other tenants can double the CPU.** One program took 22 ms a slice for one trace while the host was quiet, and 35 ms two hours
later. Only the two runs marked *quiet* had such a host. In those marked *starved*, a slice took 47 ms or more and the host kept 7% of the vCPUs' time.

## The targets

| Target | Figure | Worst run | Verdict |
|---|---|---|---|
| 40 viewers: p99 ≤ 100, p99.9 ≤ 200, jumps' p99 ≤ 200 | 19, 28 and 24, the medians of three | 30 and 42 with TLS; 42 for jumps. 310 on a slow host, and 6,129 on a starved one | Met, **unless the host is slow** |
| CPU ≤ 35 a slice | 31, the median of three | 36 with TLS; 41 on a slow host, and 47 on a starved one | Met without TLS, unless the host is slow |
| CPU ≤ 20 | 21 and 22 on a quiet host | | **Missed**: see [the profile](#where-the-cpu-goes) |
| 80 viewers at p99 ≤ 200 | 32 on a quiet host | 21,806 | **Met in one run of four**: see [overload](#overload). A busy host holds 60 |
| Extraction ≤ 4 ns a pixel, and 10 times VTK | [3.5 ns, and 18 times](kernels.md) | 4.4 with AVX2 | Met with AVX-512 |
| A disk at 20%, then 2%: p99 ≤ 200, and 1.25 times healthy | 44 and 37; 1.5 and 1.2 times | 51 and 48 | Met, but **the first ratio is missed** |
| A hot scan: p99 ≤ 200 | 71 for the crowd, 51 for the rest | One run | Met |
| Kill, freeze, resume, cold return, repair: p99 ≤ 200 | 18 to 29; 126 while repair copies | One run | Met |
| A re-ingest of a scan in view: p99 ≤ 200 | 29 as it starts, and 29 after its commit | One run | Met |
| Stalled viewers raise the others' p99 by ≤ 10% | −4%, the median of three | +3% | Met |
| 15 slices a second over 1 Gbit/s | Every slice, within 93 | One run | Met |
| Tiles 2 times smaller | [2.3 times, and 2.4 on a CT](kernels.md#coding) | | Met |
| Ingest at 100 MB/s raises p99 by ≤ 20% | +18%, the median of three | +33%, or 6 ms | Met in two runs of three |
| Idle ingest ≥ 1 GB/s, in 1 GB of client memory | See [feature performance](features.md) | | |
| A node's memory ≤ its cache + 256 MB | Its cache + 57 MB at most | | Met |

## The main job

All are `tenth`, with 40 viewers and 25 s unless stated. *Reads* are from disk, for one slice; the disks were 1 or 2% busy, and 2 to 17% in the overloaded runs.
*CRC* is the CPU that the check takes for a slice. It is the same work in every run, so it gauges the host.

| Options | p50 | p99 | p99.9 | Jumps' p99 | CPU | CRC | Reads | Ingest, MB/s |
|---|---|---|---|---|---|---|---|---|
| A†: `--seed 911` | 8.2 | 19 | 26 | 24 | 30.5 | 0.7 | 5 | 100 |
| B†: `--seed 912 --habits explorer` | 8.3 | 18 | 28 | 21 | 29.9 | 0.7 | 7 | 100 |
| C: `--seed 913` | 9.6 | 23 | 31 | 42 | 34.4 | 0.8 | 7 | 100 |
| A†, run with `--tls` | 13.0 | 30 | 42 | 33 | 36.3 | 0.7 | 5 | 100 |
| A†, `--ingest-mb-per-s 0` | 8.1 | 16 | 20 | 17 | 29.0 | 0.6 | 5 | 0 |
| B†, likewise | 8.1 | 17 | 22 | 21 | 30.0 | 0.7 | 7 | 0 |
| C, likewise | 9.1 | 18 | 22 | 27 | 31.6 | 0.8 | 7 | 0 |
| `--seed 901`‡, quiet | 5.4 | 11 | 16 | 16 | 22.4 | 0.5 | 7 | 100 |
| The same‡, later | 9.9 | 22 | 28 | 41 | 34.7 | 0.8 | 7 | 100 |
| The same, next | 9.8 | 22 | 28 | 29 | 34.6 | 0.9 | 7 | 100 |
| `--seed 916 --viewers 60 --seconds 20` | 20.5 | 81 | 233 | 77 | 31.2 | 0.9 | 4 | 106 |
| `--seed 902 --viewers 80`‡, quiet, under `perf` | 11.3 | 32 | 47 | 30 | 20.7 | 0.6 | 2 | 100 |
| `--seed 914 --viewers 80`† | 2,847 | **8,991** | 10,222 | 10,082 | 31.4 | 0.7 | 73 | 82 |
| `--seed 915 --viewers 80 --seconds 20 --habits explorer` | 3,506 | **11,539** | 12,601 | 11,275 | 35.5 | 0.8 | 64 | 76 |
| `--seed 7120 --seconds 20`§ | 18.4 | **310** | 472 | 171 | 41.4 | 1.1 | | |
| The same§, second run | 10.9 | 40 | 62 | 54 | 34.1 | 0.8 | | |
| The same§, third run | 16.8 | 59 | 143 | 59 | 40.9 | 1.2 | | |
| `--seed 1121`§, starved | 1,573 | **6,129** | 6,426 | 5,119 | 46.6 | 1.1 | 13 | 87 |
| `--seed 1131 --viewers 80 --seconds 15`§, starved | 14,182 | **21,806** | 22,349 | 21,648 | 62.3 | 1.1 | 33 | 40 |

Release 0.2.0 took turns with the runs of seed 7120, and had a p99 of 63, 71 and 70 at 39 to 41 ms of CPU. The longest waits of A, B and C were 56, 55 and 46. The scans nearly fit the caches, so these runs say little about disks.
[Other processors](beside-earlier-commits.md) need more CPU.

### Overload

The 32 cores allow 53 ms of CPU a slice for 40 viewers, and 27 ms for 80. A run whose slices cost nearly that or more falls behind, and an open loop never
sheds its backlog. Every slice still arrives, and clients [limit the extra work](beside-earlier-commits.md#overload) that a backlog causes.
In such a run, *CPU* and *Reads* include the warm-up's backlog, so they overstate a slice's cost.

### The cold start

A run starts all viewers at once on empty caches, and scores from second 5. With 40 viewers, the worst second before that has a p99 of 47 to 60, and
261 with TLS. A backlog reached the scored seconds only on the starved host.

### The first slice

    PYTHONPATH=build/python benchmarks/first_slice.py /tmp/scenario /dev/shm/work /tmp/result

Beside 20 viewers (`--seed 7122 --viewers 20 --seconds 22`), 31 new Python clients in turn each connect, open a scan and ask for a peak slice.
Each client had one run, on c36c56c's nodes and a host that took 46 to 47 ms of CPU a slice. Cells are the median and the longest.

| Client | Connect | Open | First slice | All three |
|---|---|---|---|---|
| 1a434d0 | 3, 7 | 10, 27 | 45, 77 | 59, 92 |
| c36c56c | 2, 19 | 10, 24 | 45, 84 | 59, 111 |

### Where the CPU goes

This is 8 s of the quiet run with 80 viewers under `perf record -a -e cpu-clock`, grouped by function.

| Where | Work | Share |
|---|---|---|
| Nodes | Fetching bricks from memory, and unpacking them | 24% |
| | Interpolating | 18% |
| | Cache look-ups and copies | 5% |
| | Coding tiles | 3% |
| Both | Finding each tile's pixels, and ordering tiles | 8% |
| Viewers | Decoding tiles | 6% |
| | Pasting them into the image | 4% |
| | Planning and credits | 3% |
| | The check's CRC | 3% |
| The rest | Mostly Linux: sockets, scheduling and new pages | 26% |

Cutting is half of it, and unpacking mostly waits for memory. The journal has what was tried for
[bricks and the merge](../bricks.md) and for [placement](../unit-of-placement.md).

## Faults

![The p50, p99 and longest wait in each half second, through the cold start and the faults of seed 918](one-machine-latency.svg)

    tenth --seed 918 --habits explorer --seconds 51 --gap-s 7 --variant hot-scan,freeze,cold-return,gigabit-viewer

Each row is the 5 s after its event, without the slowed viewer. The run took 30.6 ms of CPU and 8 reads a slice, and scans arrived at 103 MB/s.

| Event | p99 | Longest |
|---|---|---|
| Before any | 17 | 60 |
| A hot scan: the crowd | 71 | 134 |
| A hot scan: the rest | 51 | 96 |
| Freeze | 29 | 53 |
| Resume | 18 | 25 |
| Kill | 26 | 37 |
| Return with a cold cache | 29 | 33 |
| Beside a viewer on 1 Gbit/s | 15 | 23 |

### Repair

In `tenth --seed 920 --seconds 54 --variant repair`, the 5 s after the kill had a p99 of 24. There were two copies again after 34 s, of which 30 s is the wait
set by `--lost-after-s`. During the last 2.7 s, while they were copied, the p99 was 126 and the longest wait 206.

### Re-ingest

`tenth --seed 306 --seconds 100 --ingest-mb-per-s 0 --variant re-ingest` replaces one of the two scans in view, of 11 GB, in 74 s. The p99 is 29 in
its first 5 s, and 29 in the 5 s after its commit, since viewers have the new version read ahead. The longest wait of the run is 90.

### Stalled viewers

With `--variant stalled-viewers`, four viewers stall or read at 10 Mbit/s from second 10. They get all their slices, late. This is the p99 of the other 36 from then on. It
can fall, because the four no longer load the machine.

| Trace | Without | With |
|---|---|---|
| A | 19.4† | 19.9 |
| B | 17.7† | 17.0 |
| C | 24.1 | 17.8 |

## When disks are the limit

    disk-bound --seed 309 --seconds 24 --variant slow-disk,very-slow-disk

Ten viewers cause 510 reads a slice, the disks are 60% busy, and scans arrive at 26 MB/s. Columns are the p99 of the same 5 s of one
trace, which hold about 760 slices.

| Run | Before | One disk at 20% | One disk at 2% | Longest |
|---|---|---|---|---|
| No slow disk (no `--variant`) | 28 | 30 | 30 | 119 |
| Slow disks | 27 | 44 | 37 | 102 |
| The same, twice: e72d595 with the change of e928c9b | 26, 26 | 38, 51 | 37, 48 | 90, 89 |
| Run with `--no-shift` (016f22d, on a Zen 4) | 25 | 5,178 | 358 of 762 slices failed | |

Hard disks **do not hold even two viewers at p99 ≤ 200** (`tenth --seed 310 --seconds 25 --viewers 2 --variant hard-disks`). The median is 8 and the
p99 is 406, with the disks 28% busy. Jumps set that tail: by calculation, one to uncached extents takes 330 on 192 such disks, even for a lone viewer.

# Final timings on one machine

Two commits take turns, three runs each, and replay the same files of [the benchmark](../../benchmarks/README.md), with TLS. Each of three sessions had a fresh guest
that ran nothing else: 32 vCPUs of an AMD EPYC without AVX-512, with disks in RAM. It is too slow for 40 viewers, so there are fewer. Every slice was checked, and none was wrong or failed.

**When disks are busy, these commits are slower than the release, 6b7107a.** `archive` collapses, and the p99 of `disk-bound` is almost four times the release's. Otherwise they are as fast or faster.

| Target | Figure | Verdict |
|---|---|---|
| `tenth`: CPU ≤ 0.9 times the release's | 0.92; the three pairs gave 0.88, 0.92 and 0.87 | **Missed**, narrowly |
| `tenth`: p99 no worse | 26 ms against 31 | Met |
| CPU on 240 nodes ≤ 1.2 times that on 24 | 1.40 | **Missed** |
| CPU on 240 nodes ≤ 1.05 times the skeleton's | 0.90 | Met, but the skeleton had backlogs, which may raise its CPU |
| `archive`: 400 reads add ≤ 7 ms of CPU | Overloaded in every run, with a p99 of 18 s | **Missed** |
| `disk-bound` no slower | p99 159 ms against 41 | **Missed** |
| Ingest and export no slower | 1.05 and 1.02 times the release's time | Within the release's range |

## Slices

Cells are the median, with the worst run in brackets. Times are in milliseconds, and CPU and disk reads are for one slice. The skeleton is a prototype outside this
repository, with the release's kernels and cubes of 12³ extents.

| Scenario | Commit | p50 | p99 | CPU | Reads | Disks busy |
|---|---|---|---|---|---|---|
| A: `tenth`, 15 viewers | 530fa53 | 24.5 (24.9) | 40.7 (41.0) | 77.7 (78.8) | 55 | 4% |
| | b251f6a | 13.3 (13.7) | 22.3 (23.8) | 51.2 (51.2) | 33 | 2% |
| B: `tenth`, 20 viewers | 6b7107a | 16.4 (17.6) | 30.8 (31.6) | 59.0 (61.9) | 22 | 2% |
| | e9aa9d3 | 14.5 (14.6) | 26.2 (26.4) | 54.1 (54.5) | 22 | 2% |
| C: B without ingests | e9aa9d3 | 13.4 (13.7) | 23.4 (23.7) | 45.5 (46.7) | 22 | 2% |
| D: C on 240 nodes | 6b7107a | 46.5 (48.7) | 187 (201) | 88.9 (90.2) | 108 | 1% |
| | e9aa9d3 | 16.0 (16.1) | 28.7 (29.2) | 63.7 (63.8) | 55 | 0% |
| | The skeleton | 19 (59) | 1,109 (1,934) | 70.7 (75.7) | 44 | |
| E: `archive`, 20 viewers | 6b7107a | 31.9 (37.3) | 262 (271) | 87.4 (88.7) | 557 | 35% |
| | e9aa9d3 | 1,638 (1,797) | **17,591** (18,002) | 161 (166) | 2,023 | 82% |
| F: `disk-bound`, 10 viewers | 6b7107a | 17.9 (18.7) | 41.3 (45.3) | 60.1 (62.7) | 327 | 40% |
| | 2030e0f | 20.4 (20.8) | **159** (186) | 67.6 (67.9) | 451 | 59% |

On 240 nodes, a slice of e9aa9d3 asks 65 of them. In an overloaded run, CPU and reads include the warm-up's backlog.

### The collapse of `archive`

These are one run each, on the guest of F. The collapse ends when clients may not move reads between replicas. Even then, a slice makes 30% more reads than
in the release. We did not find the cause. A guess is that a moved read fills a second node's cache, and so causes more reads.

| Run | Commit | p50 | p99 | CPU | Reads |
|---|---|---|---|---|---|
| E, run with `--no-shift` | 2030e0f | 86 | 421 | 93.7 | 724 |
| E, run with `--prefetch 0` | 2030e0f | 437 | 10,982 | 132 | 1,594 |
| E with 12 viewers | 6b7107a | 15.8 | 28.2 | 67.4 | 181 |
| | 2030e0f | 14.0 | 27.4 | 62.0 | 196 |

## Ingest and export

The scan is `deep` of [feature performance](features.md), 3.3 GB. Each commit moved it nine times, in three turns, and every export matched the input.

| Commit | Ingest, s | Export, s |
|---|---|---|
| 6b7107a | 1.76 (2.09) | 2.08 (2.37) |
| 2030e0f | 1.85 (1.94) | 2.12 (2.25) |

## Peers

In one run on one core, VTK 9.6.0 took 79.9 ms for a 1024² slice and 2030e0f took 4.0, or 5.0 with the merge. For a slab of 32 samples they took 1,127 and 62, or 71 with the merge.

## Not run

- TensorStore's half of [its comparison](peers-and-chaos.md) printed no figures within its limit of 60 s a step, and its errors were not kept. Microtome's half had median waits of 15, 18 and 46 ms to scrub, rotate and jump.
- The features were not timed through each interface, so [their figures](features.md) are from earlier commits.
- Nothing was run with 40 or 80 viewers, with real disks or on several machines.

## Repeating it

| Row | `SCENARIO` |
|---|---|
| A | `tenth --seed 81531 --viewers 15 --seconds 18` |
| B | `tenth --seed 81530 --viewers 20 --seconds 18` |
| C | B, with `--ingest-mb-per-s 0` |
| D | C, with `--nodes 240 --cache-mb 128` |
| E | `archive --seed 81530 --viewers 20 --seconds 18` |
| F | `disk-bound --seed 81532 --seconds 16` |

    git worktree add ../old 6b7107a    # or 530fa53
    (cd ../old && ./run build) && ./run build
    build/bin/microtome bench generate SCENARIO --out /tmp/scenario
    for run in 1 2 3; do
      ../old/build/bin/microtome bench run /tmp/scenario --tls --work /dev/shm/work --out /tmp/old-$run
      build/bin/microtome bench run /tmp/scenario --tls --work /dev/shm/work --out /tmp/new-$run
    done

    microtome up --dir /dev/shm/c --nodes 6 --disks 2 --cache-mb 128 --no-gateway --tls
    time microtome --cluster /dev/shm/c ingest /dev/shm/deep.raw --name a --dims 1531,1187,907 --type uint16
    time microtome --cluster /dev/shm/c export a -o /dev/shm/out.raw

    micromamba create -y -p peers -c conda-forge vtk-base numpy
    peers/bin/python benchmarks/peers/vtk.py build/benchmarks/kernel_bench

# Performance on 240 machines

On 240 storage machines, 400 viewers get all of their 6,000 peak slices a second while scans arrive. The wait is 47 ms at the
median and **222 ms at p99, which misses the target of 100**. The viewers use three quarters of what a bare probe
got through the test network. In the 5 s after each fault, p99 is 210 to 387 ms, against a target of 200. Of 1,589,790 slices, none was wrong or failed.

The runs are from commit 1fc1844, one of each. Waits are in ms. Today's ingest has been timed at this width only with
[240 nodes on one machine](beside-earlier-commits.md#240-nodes-on-one-machine).

## Machines and method

| Part | What |
|---|---|
| Storage | 240 virtual machines of 4 cores. Each has 1,024 MB of cache, and 8 folders on one virtual disk, each throttled to 50 MB/s |
| Clients | 200 or 166 machines of 4 cores. The 200 leave out four that had fallen far behind with three viewers. One of 8 cores makes the ingests |
| Network | Software tunnels on the machines' own cores, with TLS and tokens. Processors differ by up to a factor of 2, and a busy machine loses up to 26% of its time to its host |
| Scans | 410 GB in 32 scans, one of 60 GB. More arrive at 83 to 100 MB/s |
| A slice | 2560 × 2048, with 4.87 Mpixel inside the scan. It touches 7,985 extents, and takes 4.3 MB |

    microtome bench generate full --seed 5201 --disk-mb-per-s 50 --seconds 35 --out full

[benchmark.md](../../benchmarks/README.md#on-several-machines) has the other commands. Each run starts with empty caches, and its first 10 s are not scored.

## Without faults

| Viewers | Slices | Client machines | p50 | p99 | p99.9 | Longest | Over 200 | Jumps' p99 | Worst viewer's p99 |
|---|---|---|---|---|---|---|---|---|---|
| 400 | Peak | 200 | 47 | **222** | 982 | 1,413 | 1,708 of 150,238 | 353 | 1,347 |
| 400 | Peak | 166 | 61 | **5,650** | 7,864 | 8,644 | 36,897 of 150,238 | 5,601 | 8,523 |
| 400 | `--size 1280x1024 --step 2` | 166 | 33 | **112** | 217 | 465 | 111 of 72,086 | 142 | 346 |
| 600 | The same | 166 | 217 | **636** | 757 | 1,072 | 63,890 of 108,042 | 820 | 986 |

- In the first run, two client machines fell behind while their hosts took 16 and 26% of their time. The other 198 have a p99 of 142 and a
  p99.9 of 288.
- 23% of its slices [ask some extents twice](../../docs/protocol.md#slow-and-silent-nodes), because one of their 120 nodes lagged. Those have
  a median of 70, and the rest of 43.
- In the second run, 68 machines had three viewers, and many of those could not keep up.
- Machines were being added to the test network during the third.

## Where it ends

At 400 peak viewers the limit is the tunnels. A probe with no Microtome kept two rounds in flight on each of 204 client machines.
A round asked half of the storage machines for 36 KB each, as a slice does. It carried 34 GB/s in all, and the viewers need 26.

| | Least | Median | Most |
|---|---|---|---|
| MB/s into a machine. Two viewers need 129, and three 194 | 116 | 162 | 253 |
| A machine's median round, ms | 33 | 51 | 72 |
| Its p99, ms | 50 | 74 | 407 |

So 800 peak viewers would need 400 client machines, and were not run. The storage machines would not hold them either. At 400
viewers the median one is 62% busy, half of that outside Microtome's process. With 600 viewers of the smaller slices it is 76% busy, the
busiest 89%, and the disks 44%; every slice is still delivered.

## With faults

All have 400 peak viewers on 200 machines. Each row scores the 5 s after the fault. The last column leaves out the client machines whose own
p99 over the run passed 1 s: one in the first run, and four in the second.

`--variant stalled-viewers,slow-disk,hot-scan,freeze,cold-return --seconds 71`, without the 40 viewers that stall or are slowed:

| Fault | p50 | p99 | Longest | Over 200, of 27,000 | p99 without those |
|---|---|---|---|---|---|
| Before any | 59 | 206 | 1,950 | 284 | 167 |
| 20 viewers stall, and 20 read at 10 Mbit/s | 52 | 210, which is 2% more | 2,227 | 293 | 152 |
| A disk at 20%, while those 40 fetch their backlog | 71 | 238 | 2,522 | 464 | 206 |
| 300 viewers on one scan | 50 | 254 | 2,713 | 473 | 210 |
| A node frozen | 49 | 387 | 2,629 | 488 | 260 |
| It resumes | 64 | 344 | 2,724 | 920 | 273 |
| A node killed | 54 | 272 | 2,415 | 427 | 201 |
| It returns with a cold cache | 59 | 376 | 2,481 | 654 | 273 |

`--variant re-ingest,repair --seconds 75`:

| Fault | p50 | p99 | Longest | Over 200, of 30,000 | p99 without those |
|---|---|---|---|---|---|
| Before any | 54 | 743 | 3,523 | 507 | 140 |
| A re-ingest of 11.3 GB starts | 64 | 687 | 2,778 | 607 | 187 |
| A node dies for good | 62 | 291 | 1,012 | 663 | 218 |

Everything had two copies 45 s after the kill, of which 30 s is the wait set by `--lost-after-s`. While they were made, the last
column's p99 was 287. The re-ingest survived the kill, and committed after 71 s. That was after the trace had ended, so
**the viewers' switch to a new version is not measured at this size**.

## Costs

| | At 400 peak viewers |
|---|---|
| CPU for a slice, without the tunnels | 69 ms: 50 on the nodes, and 18 in the client |
| Disk reads for a slice | 71. The disks are 20% busy, and the busiest 33% |
| The largest node's memory | 1,128 MB |
| Loading 31 scans of 11.3 GB at once, from 31 machines | 28 to 61 s each |
| Loading the 60 GB scan from one machine, onto the first 66 nodes | 104 s. It was spread over all 240 within two minutes of their joining |

Nothing near 45 TB has been run, nor real disks or a real network.

# Performance on 24 machines

On 24 storage machines with TLS, 40 viewers at 600 peak slices a second wait 26 to 36 ms at the median. None of 254,179 slices is wrong,
every failure comes within 2 s, and no acknowledged scan is lost to a power cut. Four targets are missed:

- A client machine that loses time to its host [falls seconds behind](#without-faults). The p99 is 58 ms in one run, and 6,283 in the other.
- [With one node out](#with-faults), p99 is over 200 ms after four of five faults.
- When a link [drops to 100 Mbit/s](#stalled-and-slow-clients), 17 slices behind it fail as `unavailable` although every node is healthy.
- In that run the other machines' p99 rises by more than 20%.

The runs are of commit c36c56c unless marked, and are all that were made of it. [240 machines](240-machines.md) have their own page.

## Machines and method

| Part | What |
|---|---|
| Storage | 24 virtual machines of 4 cores and 16 GiB, AMD EPYC (Zen 5). Each has 640 MB of cache, and 8 folders on one virtual disk, each throttled to 100 MB/s |
| Clients | 11 machines of the same size. Nine hold 4 or 5 viewers each, one ingests, and one runs other clients in the runs with faults |
| Network | Software tunnels that use the machines' own cores. Speeds vary between runs, and processors by up to a factor of 2 between machines. One storage machine lost 59% of its time to its host, and the median one 3% |
| What such a client machine can receive | With 12 senders and no Microtome, measured beside the runs of f4ab2de: 577 to 608 MB/s in 19 KB replies, and 218 to 274 MB/s in 5 KB replies. Five viewers need 320 MB/s on average |
| Load | `tenth`: 22.6 GB of scans, 40 viewers, 600 slices a second, and 100 MB/s of arriving scans |
| A slice | 2560 × 2048, with 4.9 Mpixel inside the scan. It touches 7,835 extents, and takes 4.3 MB |

The cluster is made with `init` and `join`, so every connection has TLS and a token. Every slice of a replay is checked
against the reference. [benchmark.md](../../benchmarks/README.md#on-several-machines) explains the commands. Waits are in ms.

    microtome bench generate tenth --seed 6301 --seconds 25 --out tenth
    microtome --cluster admin.json bench load tenth --share K/10 --out parts
    microtome --cluster admin.json bench replay tenth --share K/10 --scanners 1 --start-at UNIX_SECONDS --out parts
    microtome bench merge tenth collected --out result

Traces of other seeds are played on the scans of seed 6301. Each starts with empty caches, and its first 5 s are not scored.

## Without faults

Each run plays the trace of seed 6301, scores 11,978 slices, and has no errors. The target is 100 at p99 and 200 at p99.9. The runs are in the order made.

| Clients | p50 | p99 | p99.9 | Longest | Jumps' p99 | Each client machine's p99 |
|---|---|---|---|---|---|---|
| c36c56c | 36 | **6,283** | 6,758 | 6,813 | 3,989 | 50 to 90 on seven, 280, and 6,748 on one that lost 12% to its host |
| 8adaeb9, whose slice path is 0.2.0's, on the same nodes | 28 | **170** | 595 | 698 | 653 | 52 to 73 on eight, and 583 |
| c36c56c | 26 | 58 | 84 | 120 | 58 | 48 to 63 |

With c36c56c a slice costs 46 to 50 ms of CPU: 34 to 35 on the nodes, and 11 to 13 on the client. It makes 10 to 22 disk reads and the disks are 4 to 7% busy, so these
runs say little about disks. The largest node holds 730 MB.

Ingest from a machine that has no viewers. With ingests on the viewers' machines, release 0.1.0 (c6fdf5a) had a p99 of 251.

## Stalled and slow clients

The others' p99 may rise by 20%. It is taken over the same 15 s of the same trace, without and with the fault.

| Fault | Without | With | The slowed viewers |
|---|---|---|---|
| `--variant stalled-viewers`: two viewers stop reading, and two read at 10 Mbit/s | 60 | 56 | No slice fails |
| One client machine's link is cut to 100 Mbit/s, under its four viewers | 60 | **750** | **17 slices of one viewer fail**, 4 to 5 s after the cut |

In the second run another client machine lost 36 to 50% of its time to its host for 3 s. Without it the p99 is 73, which is still a rise of 22%.
[Slow links](slow-links.md#several-clients-on-one-link) have more on wrong refusals.

## With faults

This is one run of 230 s, with seed 6303. Python, command-line, HTTP and WebSocket clients add 39,054 slices, 101 exports and 482 boxes to the 137,588
peak requests. None is wrong or goes back a version, and all 57 arriving scans commit. Roles and prefixes hold in 951 forbidden requests, and 72 revocations take effect in time.

Each row scores the 5 s after the fault, which is about 3,000 slices. The target is 200 at p99. Nothing fails while at most one node is out.

| Fault | p50 | p99 | Longest | Over 200 |
|---|---|---|---|---|
| Before any, 10 s | 34 | **2,532** | 2,741 | 807 |
| A node killed | 37 | **1,289** | 1,763 | 246 |
| It returns with a cold cache | 29 | 75 | 213 | 1 |
| A node frozen | 30 | 159 | 221 | 3 |
| It resumes | 27 | 62 | 88 | 0 |
| A node cut off | 38 | **232** | 393 | 53 |
| The same, one way | 37 | **275** | 509 | 83 |
| A node's power cut | 34 | **246** | 382 | 67 |
| While its 68,000 extents are copied, 17 s | 31 | 157 | 438 | 48 |

In the first two rows, 949 of the 1,053 late slices are on one client machine, which lost 9 to 10% to its host before the kill. The late slices after
the kill and the three cuts are on all nine. Commit 47641ef, on quieter hosts, had none there. We do not know whether the hosts or the code make that difference.

All of the lost node's extents have two copies within 48 s of the cut, of which 30 s is the wait set by `--lost-after-s`.

## Two nodes out

Slices that need both nodes must fail as `unavailable` within 2 s. The first three rows are from the same run. In another, of 160 s (seed 6402),
a pair is killed every 18 s and started 3 to 6 s later.

| Fault | Failed slices | The slowest failure |
|---|---|---|
| Cut off for 14 s | 7,854 | 1.42 s |
| Frozen for 7 s, and another pair for 4 s | 5,760 | 1.19 s |
| Two catalog members cut off for 7 s | 3,961 | 1.22 s |
| Eight pairs killed, one of them with a catalog member | 19,145 | 1.40 s |

The other clients' slowest failure is a `slice` command's, at 1.98 s. No slice fails outside an outage, nor any that is asked for after a killed pair is started.
The first slice arrives 0.2 to 0.3 s after that start.

When an outage ends, the viewers fetch their backlog, since the replay drops no request. The p99 of the next 5 s is 1.0 to 2.1 s.

## Replacing, restarting, draining and adding

These two runs are of commit 47641ef, on other hosts, where the p99 without faults was 42 to 43.
One run of 120 s (seed 6104) replaces a scan of 11.3 GB that is in view. One of 175 s (seed 6105) does the rest, beside the other clients. No slice fails or is wrong.

In each run two of the nine client machines fell behind, **so all viewers together miss the target**. One lost up to 12% of its time to its host throughout. The
other fell behind only while it lost 14 to 33%. Every slice over 200 was on those machines.

| Event | Takes | p50 | p99 | Longest | p99 of the other seven machines | Their longest |
|---|---|---|---|---|---|---|
| The scan is ingested again | 86 s | 21 | **1,643** | 2,801 | 47 | 134 |
| The 5 s after its commit | | 20 | **1,178** | 1,575 | 41 | 53 |
| All 24 nodes restart, 4 s apart | 96 s | 22 | **899** | 2,250 | 53 | 161 |
| A node is drained | 5 s | 27 | **562** | 850 | 58 | 76 |
| The first 15 s of filling a new node | 18 s | 25 | **7,973** | 9,939 | 53 | 82 |

After the commit 4,422 slices show the new version. None mixes the versions, and no viewer goes back. With no viewers, the same scan is ingested in 14 s.

## Power cuts

Four machines ingest files of random bytes, of 67 MB and 4 MB, two at a time each. A cut kills the node and drops
the writes that it has not synced. Afterwards each scan is exported with one node still off, and compared byte for byte with its source.

| Cut | Acknowledged | Identical | Also |
|---|---|---|---|
| One node, the controller and a catalog member, during the ingests | 42 | 42 | No ingest fails, and the slowest takes 4.5 s |
| All 24 within 0.11 s, three times: 0.03, 0.01 and 0.55 s after an acknowledgement | 170 | 170, and the earlier 42 | 54 ingests are refused, and leave no scan |

The first ingest is acknowledged 1.8 to 2.6 s after the nodes are started again.

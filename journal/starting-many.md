# Starting many nodes, and a node with many scans

## Hundreds of nodes on a few cores

500 local nodes did not start on five cores, and 300 did not on four: after 60 s there had been five controllers. The profile was flat, with a fifth in libcrypto and a quarter in etcd.
The log showed the cause's shape: etcd lost its quorum again and again, while no node did anything but register.

Reads of single keys were already relayed through the voters' nodes. But each node wrote its own member's row, read all members, and looked at the pulse, by dialling etcd.
That takes a mutual TLS handshake, and a request that is unanswered after 200 ms dials the next member. So a slow etcd was offered up to five handshakes for each node, and became slower.
All three are now relayed, over the connection that a node already has. Only a node that stands for controller dials. They were timed only together.

| Four cores of a busy guest, one run each | `up` | CPU in s: nodes, etcd |
|---|---|---|
| 300 nodes, before | Not ended after 60 s | 205, 61 |
| 300 nodes | 10 s | 33, 2.6 |
| 500 nodes | 25 s | 90, 6.0 |

**1,000 were not run.** A node has 30 to 35 threads, and the guest allows 32,768 tasks in all. A node's CPU still grows with the cluster, from 0.11 s to 0.18.

## A node with 100,000 versions

Two nodes of eight disks in tmpfs each held 100,000 planted scans of one extent, and so 200,000 notes. They started together on four cores at a load of 55 to 75.

| | Until it serves |
|---|---|
| Before, under a profiler | About 34 s, of which 26 in reading the notes |
| `stat` and `open` are handed to a thread 32 at a time, callers ask for notes by prefix, and each commit record is parsed once, on several threads | 9.2 s, and 6.5 for one node alone |

A fifth of that last run was in switching threads, so files that are opened together are now closed together too.
One node alone then served after 6.4 and 5.3 s, against 35.3 for the earlier build between those runs, at a load of about 150. **The aim of 5 s is just missed.**

A node still reads every note. On hard disks that is a seek each, or 200 s for these. A file that sums them up would spare that, but a purge would have to erase from it too. It was not built.

## At rest

`status` now takes its counts from totals that follow each change, and visits only scans that lack extents, unless a holder is absent. It took 32 to 38 ms beside those scans.

The two nodes used 4.3 and 7.6% of a core at rest, and 8.3 and 9.5% at one ingest a second. Most of the first was the scrub, which read 128 notes a second, since each counted as 32 KiB.
That is also all the seeks of a hard disk. Each now counts as 128 KiB. The CPU was not measured again.

A new controller loaded these 100,000 scans in 2.7 and 3.4 s. That load is unchanged, so a million would take about 30 s, against an aim of 10.

## Beside an empty node

Two clusters of two nodes with two disks each ran in tmpfs, on four cores of a guest at a load of 50 to 130. One was empty, and each node of the other held 100,000 planted versions.
Commands went to them by turns, as in `benchmarks/crowded_node.py`, but both stayed up, and the timing began 20 s after the first audit. Cells list three turns.

| | Empty | 100,000 versions | Aim |
|---|---|---|---|
| Node 0's CPU at one ingest a second, % of a core | 3.8, 4.2, 4.6 | 6.1, 5.7, 7.2 | 5, **missed** |
| A 5 MB ingest, median ms | 171, 90, 99 | 188, 100, 104 | 1.2 times, met |
| `status`, median ms | 46, 50, 47 | 73, 75, 76 | 1.2 times, **missed** |

The benchmark itself restarts each cluster and waits only 5 s. It gave the crowded one 5.3 to 6.6% of a core, ingests of 118 to 326 ms and a `status` of 92 to 103. The empty one had 3.4 to 5.2%, 89 to 269 ms and 36 to 73.

An empty node's ingests nearly use up the aim for CPU. The only part of the nodes' profile that follows the archive is the scrub of notes, at about 0.6% of a core each.
The rest seems to be in etcd, whose busier member took 88 ms of CPU for an ingest and a `status`, more than both nodes together. This catalog had just been rebuilt, so etcd's index still had 100,000 deleted keys under `change/`,
which the controller reads for each `status`. That is a suspect, and we did not measure again after a compaction.

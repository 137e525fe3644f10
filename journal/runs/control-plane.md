# Large clusters, many scans, repair and the soak

## Large clusters on one machine

These are single runs of commit 9ce6e75 with TLS, on a 32-vCPU AMD EPYC (Zen 5) guest with folders in tmpfs. The host's speed varies: a run
of 4f172ff on 240 nodes took about twice the time and idle CPU, for etcd too, and none of its 400 commands failed.

    python3 benchmarks/cluster_scale.py build/bin/microtome DIR --nodes 240 --disks 8
    python3 benchmarks/cluster_scale.py build/bin/microtome DIR --nodes 1000 --disks 2 --clients 2

| | 240 nodes × 8 disks | 1,000 nodes × 2 disks |
|---|---|---|
| First start | 1.9 s | 8.4 s |
| Restart after SIGKILL of all | 1.6 s | 8.3 s |
| Stop | 0.4 s | 0.8 s |
| `status` | 0.5 s | 1.8 s |
| The first `info` after the restart, and then `ls`, with one scan | 0.22 and 0.05 s | 0.29 and 0.08 s |
| A `slice` command, which connects to a whole stripe group | 0.5 s | 0.7 s |
| 400 such commands at once, median and last | 11 and 14 s; none failed | Not run |
| An idle node's CPU, median and busiest | 0.14% and 2.6% of a core | 0.13% and 12% |
| Its private memory, median and largest | 6 and 19 MiB | 5 and 55 MiB |
| Its resident memory with shared libraries, median | 25 MiB | 25 MiB |
| An idle catalog member, median | 2.5% of a core, 80 MiB resident | 3.0%, 103 MiB |

The 400 commands make 96,000 TLS handshakes, and this machine does both ends of each. An idle node has about 14 threads, and more
while it starts or works, so 1,000 nodes take over half of a `kernel.pid_max` of 32,768.

### CPU for a peak slice

Twenty viewers ask for the same 302 slices a second of two scans, 23 GB in all. Every slice was exact. For 1,000 nodes, set
`disks_per_node` to 2 in `scenario.json`.

    microtome bench generate tenth --seed 501 --viewers 20 --seconds 20 --ingest-mb-per-s 0 --nodes N --cache-mb M --out DIR
    microtome bench run DIR --tls --work /dev/shm/work --out RESULT

| Nodes × disks | Cache a node, MB | CPU in all, ms | Nodes | Viewer | Disk reads | Wait, p50 and p99, ms |
|---|---|---|---|---|---|---|
| 24 × 8 | 640 | 26 | 19 | 6.2 | 29 | 6.1 and 10 |
| 240 × 8 | 128 | 43 | 34 | 8.8 | 150 | 9.0 and 16 |
| 1,000 × 2 | 128 | 56 | 45 | 10.8 | 128 | 14 and 33 |

A scan lies in one stripe group, so a slice asks about as many nodes of 1,000 as of 240. The nodes' part includes what they use at
rest, which by calculation is 1 ms a slice on 240 and 4 ms on 1,000. The rest of that rise has not been traced.

## The rate of repair

    python3 benchmarks/control/refill.py build/bin/microtome /dev/shm/refill 60 640,640,400

This runs 15 nodes on one machine, each with 7 disks throttled to 400 MB/s, and no viewers. The figures are from a 32-vCPU AMD EPYC (Zen 5) guest
with a load average of 30 to 50 from other work. They include the time to notice a lost disk.

| | 60 scans of 640 × 640 × 400 | 600 scans of 128 × 128 × 100 |
|---|---|---|
| Refilling one node, three runs | 1.6 GB in 2.5 to 3.0 s: 542 to 647 MB/s | 4.6 to 5.5 s: 110 to 130 scans a second |
| Repairing a forgotten node, one run | 1.6 GB in 2.2 s | 12.3 s: 49 scans a second |

## The catalog's cost

`benchmarks/control/catalog.sh FOLDER SCANS` runs 24 nodes of 8 disks and three etcd members on one machine, in tmpfs, with
scans of one extent. With `spread` it runs two nodes, and every scan has a segment on every disk, as in a full cluster.
These are single runs of commit 9ce6e75 on a 32-vCPU AMD EPYC (Zen 5) guest, beside an earlier run of [the soak](#over-a-long-run). In a run of 4f172ff,
whose opens ask more nodes, while the host was slower, an open among 6,000 scans took 4.4 and 5.9 ms and the other times up to twice as long.

| | 6,000 scans | 60,000 scans | 6,000, `spread` |
|---|---|---|---|
| Segments on each disk, about | 70 | 650 | 6,000 |
| Open, p50 and p99 | 1.8 and 2.6 ms | 1.7 and 4.5 ms | 1.4 and 3.0 ms |
| 400 opens at once, p50 and p99 | 10 and 31 ms | 13 and 22 ms | 7 and 11 ms |
| The first 100 names | 14 ms | 19 ms | 16 ms |
| A search of every name | 0.1 s | 1.1 s | 0.1 s |
| A list of all | 0.3 s | 3.5 s | 0.3 s |
| `status` | 12 ms | 29 ms | 12 ms |
| Ingests of one extent, a second | 228 | 202 | 184 |
| The controller's node at rest: share of a core, and peak memory | 0.9%, 38 MB | 1.4%, 122 MB | 0.8%, 76 MB |
| Each other node at rest | 0.2% | 0.7% | 0.5% |
| Restart, until every scan is audited | 4.4 s | 37 s | 5.6 s |
| Start and rebuild, until the same | 6.5 s | 47 s | Not run |

Searching, listing everything, restarting and rebuilding take time in proportion to the number of scans.
The figures at rest cover the whole process. At rest the controller pings each node and
writes one key each second, and reads an empty range twice a second. Hints to clients do not touch etcd.

## A rush of clients

`benchmarks/control/rush.sh FOLDER` starts 240 nodes with TLS on the same machine. Then 400 new clients each open ten
scans, three times over. They cut no slices.

Each node that runs etcd has two cores of a 32-vCPU AMD EPYC (Zen 5) guest. No client failed in nine rushes on three new clusters.
The slowest 1% took 1.6 to 2.6 s to connect and open all ten. Much of that is handshakes, for which this host's OpenSSL prefers P-384.

Other nodes pass their reads of a name through those three, and each of the three sends all waiting reads to etcd in one request.
An open that takes over 1.7 s (`ClientOptions::open_patience`; 1.45 s in a command; up to 1.8 s on a slow link) fails as `unavailable`, and may be tried again.

## Over a long run

    python3 benchmarks/soak.py build/bin/microtome DIR --minutes 30 >samples.jsonl

This runs six nodes and a gateway under four viewers, while scans are replaced and nodes fail. The table is one run of commit c36c56c on four
cores of a busy AMD EPYC (Zen 5) guest, with 70 kills, 74 freezes and 12 wipes. All 91,202 slices succeeded, and all 675 ingests that were
not killed. Figures under load are medians, and a pair is the two nodes that were never restarted.

| Minutes | Before | 0-5 | 5-10 | 15-20 | 25-30 | At rest after |
|---|---|---|---|---|---|---|
| A node's private memory, with a 16 MiB cache, in MiB | 25, 23 | 29, 27 | 30, 28 | 30, 28 | 30, 28 | 29, 27 |
| Its descriptors | 60, 47 | 133, 123 | 129, 123 | 134, 126 | 134, 126 | 76, 64 |
| The gateway's private memory, in MiB | 2.6 | 7.4 | 7.5 | 7.5 | 7.5 | 6.2 |
| Its descriptors | 18 | 83 | 82 | 81 | 79 | 21 |
| etcd's heap, in MiB | 37 | 46 | 45 | 47 | 47 | 47 |
| etcd's private memory, in MiB | 23 | 46 | 48 | 50 | 53 | 54 |
| The catalog's keys | 14 | 48 | 44 | 48 | 50 | 15 |
| etcd's database file, in MB | 0.0 | 0.4 | 1.3 | 1.7 | 1.7 | 1.7 |
| Versions waiting to be freed | 0 | 30 | 27 | 29 | 31 | 0 |
| All disks, in MB | 99.1 | 915 | 893 | 803 | 926 | 99.1 |

Under load, disk use, keys and a node's descriptors follow the versions that wait out their grace period, and so the rate of ingests and the
length of outages. etcd's file keeps the size of its busiest stretch between compactions.

etcd's private memory rises for 20 to 30 minutes, as it first touches the heap that it already holds. In [longer runs](../soak.md#etcds-memory)
it then stayed near 53 MiB, but for about 40 KiB for each catalog member that was replaced, which etcd keeps until it restarts.

## How evenly cubes fill the disks

`build/benchmarks/cubes_balance 240 RACKS ORDER` places 6,000 scans of 45 TB on 240 nodes of 8 disks, and gives these figures:

| Racks | The fullest disk over the mean | Nodes that a node shares with, on average |
|---|---|---|
| None | 1.02 | 14 |
| 12, with ids rack by rack, in turn, and at random | 1.03, 1.05, 1.09 | 13 to 14 |
| 3, with ids rack by rack and in turn | 1.02, 1.09 | 10 |
| 2, with ids rack by rack and in turn | 1.09 | 7.5 |
| 4, with ids at random | 1.25 | 11 |
| 2, with ids at random | 1.30 | 51 |

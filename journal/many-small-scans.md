# What many small scans cost a node

Four nodes with one disk each in tmpfs held 12,000 scans of one extent, so 6,000 segments a disk. One run each, alone on a
32-core AMD EPYC guest, with `catalog_bench`.

| | c6fdf5a | 8fa3110 |
|---|---|---|
| A node's CPU, 12 to 22 s after its start | 0.6% | 0.6% |
| The same, at 32 to 37 s | 13.8% | 1.4% |
| Ingests a second | 45 | 126 |
| A node's CPU for each | 28 ms | 10 ms |

## Busy at rest

A node used 7% of a core at rest with 60,000 scans and 0.2% with 6,000. It looked like a cost of the catalog's size, but it
was the time of the reading: the larger restart took 35 s, and the scrub begins at 30 s. The scrub was paced by bytes, so it
opened about 500 tiny segments a second. Each now counts as 256 KiB, which also stands for a hard disk's seek.

## Listing at each write

A folder's change time tells the store to list it again, and the store's own writes move that time too.

| Option | Why not, or why |
|---|---|
| Take the new time as ours after each write | File times are coarse, so a deletion in the same tick would be missed for good |
| inotify | It does not see a disk that is swapped under its path, and its queue can overflow |
| Skip the listing on the write path, and keep it for status and audits | Chosen at first. A loss still showed in the next `status`, and within a second otherwise |

## Listing once a second

That choice kept a listing for every thorough look that followed a write: each second's upkeep, each `status`, and each scan of a repair.
It compared every name with the inventory under the inventory's lock. At 40,000 versions that took a whole core, and during a repair `status`
gave up on the nodes and called them down.

| Option | Why not, or why |
|---|---|
| Never list after the node's own change | A repair ran 5 to 9 times as fast, which proved the cause. But a busy node would never see a deleted file |
| List after its own changes, but at a pace | `rm -r` on a busy disk would go unseen for minutes, and a test requires the next look to see it |
| Compare the folder's time before each change, and adopt it after | Chosen. Another program's change shows at the next look, unless it falls between those two calls or in the same tick of the file system's clock |

Two things find what that can hide. A read whose file is gone has its disk listed at the next look. And each disk is listed in the background
after 30 s and 5 ms for each of its segments, which is nine minutes at 100,000. A listing is compared with the inventory by a digest, so
one that finds no change holds the inventory's lock only for a moment. A listing that does find a change in a folder whose time is fresh is repeated, since the other program may still be at work.

Our first benchmark padded a node with 800,000 segments that the catalog did not know. That took 148 and 156% of a core in 0.7.2, and still 35% afterwards, with a
`status` of 1.6 s. The profile showed the benchmark's own fault: `status` lists all unaccounted versions, and there were 100,000.

`benchmarks/crowded_node.py` now plants real scans. Two nodes of eight disks held 50,000 each, in tmpfs, on four vCPUs of a busy guest; 100,000 did not fit our memory. The builds took two turns.
In these runs a `status` followed each ingest, so the CPU includes one a second. The benchmark now times them apart.

| | Empty, 0.7.2 | Empty, now | Crowded, 0.7.2 | Crowded, now |
|---|---|---|---|---|
| Node 0's CPU, of a core | 5.5%, 4.5% | 3.9%, 4.5% | 70%, 75% | 11.8%, 18.1% |
| A 5 MB ingest, median ms | 134, 95 | 96, 130 | 136, 136 | 91, 144 |
| `status`, median ms | 48, 45 | 39, 44 | 12,219, 13,022 | 79, 92 |

An ingest is as quick as on an empty node. **The aims of 5% of a core, and of 1.2 times for `status`, are missed.** A profile of the second run, which it slowed, shows no listing of segments.
Its largest part, about a quarter, is the controller counting every scan for each `status` (`Counter::count`). That count is [now kept as scans change](starting-many.md#at-rest).

Timed apart, at 25,000 versions, the new build took 12.7% and 8.3% of a core, against 5.0% and 4.5% when empty. An ingest took 121 and 120 ms against 108 and 123, and `status` 61 and 72 against 44 and 45.
The second run's profile was flat, and showed the scrub starting. So an empty node's ingests alone nearly use up the aim.

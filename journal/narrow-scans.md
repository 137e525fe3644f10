# Narrow scans, and a small scan's fixed cost

## The problem

A 5 MB series went to every disk of up to 15 nodes, and made 68 to 153 files. Through `import` on six nodes of eight disks it cost 243 calls, 40 requests to etcd and 300 ms of CPU.
No function had 4% of the profile. Over half was the kernel, mostly waking threads, so we counted calls and files and did not tune code.

## Width

A layout of format 5 has a *width*: one for each 8 MiB of voxels. So many nodes are dealt its cubes, and each uses so many disks. Past 120 MiB there is no limit.

| Option | Why not, or why |
|---|---|
| Work the width out from the shape | It needs no field, but the constant would be part of the stored format |
| **Store it in the layout** | Chosen. Repair, joins and a third copy keep a scan narrow with no rule of their own, since its cubes have only so many keys |
| One disk on each node, whatever the width | By arithmetic, a cold slice of a 52 MB CT would take about 18 seeks on one hard disk. With as many disks as nodes, such a CT lies nearly as before |
| One log on each disk for many scans | Not built. By count, width alone reaches 12 files, and with a log one torn write or a late compaction puts neighbours at risk |

No file is shared and no step of a write has changed, so the store's power-cut tests stand as they were. Eight of the 12 files are the commit record, on two disks of four nodes.

Most system tests fault a node or a disk beside a tiny scan, and would pass without testing anything if the scan lay elsewhere. So they set `MICROTOME_SPREAD_MB=0`, and `test_narrow_scans.py` runs the default.

## Trips to the catalog

| Cost | Change |
|---|---|
| Beginning an ingest read four keys one after another, and committing three | `ReadAhead` fetches them with one barrier. Answers keep their order, so the reasoning of each caller holds |
| An import makes six searches for a series. Each took eight barriers and five pings, even to find nothing | The controller's assurance is enough for an empty result, and searches that arrive together share one |
| Each search had every unmarked entry as a candidate, and helped to finish its commit. Commit records were sent 9 to 11 times, where 4 are needed | A name that is new while the controller follows hides no earlier state, and is a candidate only if it matches |
| The controller sent again any commit record that it had once seen unmarked | It only reads the name, which finishes the change |
| A search for one UID tested every distinct value | A block is first searched for the text. This was not timed |
| A node synced one commit record at a time | Sixteen locks, by name. This was not timed, since tmpfs has no syncs |
| Each ingest of over 4 MiB started four threads and shook hands, and each DICOM series walked the heap | The client keeps its senders, and only a long series tidies |

**A read still writes to etcd's log.** The barrier is there because [etcd's own reads can be stale](reading-the-catalog.md). We looked for a check by Raft terms that would make them safe, and trusted none enough.

We also let a small cluster reuse its survey of the nodes, as a large one does. A story in which a node dies just before the third ingest of a second failed, so that was dropped.

## What each step gains

`benchmarks/small_scans.py` imported 200 series of 5 MB into six nodes, in tmpfs. All shared four cores of a guest at a load of 45 to 70. Each row is one run, and only the last two were made together, so trust the counts.

| | Files | CPU in ms: import, nodes, etcd | Series a second |
|---|---|---|---|
| Before | 68 | 80, 145, 79 | 10.9 |
| Cheaper searches, no tidying, no second sending by the controller | 68 | 47, 98, 46 | 19.8 |
| Also two nodes, kept senders, and keys read ahead | 28 | 39, 62, 39 | 26.3 |

Release 0.7.2 and the finished change then took three turns with 150 series, at a load of about 150. A test suite shared the cores during the last turns. **A node still used all its disks in these runs, so the limit on disks is untimed.**

| | Files | CPU in ms | Series a second |
|---|---|---|---|
| 0.7.2 | 68 | 292, 282, 249 | 13.0, 13.3, 11.1 |
| Now | 28 | 152, 139, 138 | 23.8, 16.0, 16.5 |

**The aim of 100 ms is missed**, and that of 100 series a second on 32 cores has not been tried. The import takes about 40 ms, the nodes 60 and etcd 40.

## What slices pay

`benchmarks/narrow_slices.py` compared narrow and wide scans on modelled hard disks of 180 MB/s and 8 ms, again with all disks of a node in use. These are medians of nine scans by turns, in ms.

| Voxels | Cold first slice: wide, narrow | Later slices: wide, narrow |
|---|---|---|
| 256 × 256 × 40 | 10.7, 13.7 | 1.20, 0.96 |
| 512 × 512 × 10 | 42.9, 53.0 | 1.96, 2.03 |
| 512 × 512 × 40 | 37.6, 49.6 | 1.92, 1.79 |
| 512 × 512 × 100 | 41.0, 41.5 | 1.97, 1.79 |

Warm slices are no slower. **On idle hard disks, the first slice of a scan of up to 21 MB takes 3 to 12 ms longer.** Letting the two holders share the first copies might halve that, and was not tried.

## On 32 cores

`benchmarks/small_scans.py --series 500` ran three times, alone on a machine of 32 cores, with the limit on disks in force. A series makes **12 files**, which meets that aim. **The other two are missed**: 51 to 55 series a second, at 218 to 229 ms of CPU.
By turns, 3a3b994d gave 55 to 61 a second at 200 to 240 ms. Nothing on this path was meant to differ between them, and we do not know why the later build is about 7% slower. On four cores the same work takes 126 to 140 ms.

The import's own CPU doubles on the larger machine, from 40 ms to 80. Its 32 jobs share two arenas of the allocator, which [costs about 13 ms](#where-the-time-goes). 3a3b994d had that limit too, so it cannot explain the 7%.

A trace on four cores counted 20 requests to etcd for a series, and about 120 calls, with the cluster's own at rest. Of the requests, about 6 are for the holders' checks that the ingest is still pending, and 2 read the members. The calls include 25 for ranks, 21 pings and 14 greetings.
We had a voter read only the one pending key. That broke `SlowCatalog.TheNodesOfManyIngestsShareTheirReads`, so it was dropped untimed.

## Where the time goes

These are single imports of 500 series on a quiet machine of 32 cores. The cluster is in tmpfs unless the row says otherwise.

| | CPU in ms: import, nodes, etcd | Series a second | The import's peak, MB |
|---|---|---|---|
| Two arenas, as it is | 68, 63, 52 | 92 | 287 |
| 8 arenas | 55, 70, 61 | 95 | 426 |
| 256 arenas | 55, 67, 54 | 95 | 1,018 |
| 32 arenas, as in the rows below | 55, 63, 51 | 94 | 513 |
| etcd with `GOMAXPROCS=4` | 57, 68, 55 | 89 | 566 |
| etcd with `GOGC=400` | 54, 62, 45 | 94 | 424 |
| Threads' stacks kept for reuse | 50, 69, 58 | 97 | 413 |
| 64 jobs, and a budget of 2,400 MB | 62, 62, 44 | 106 | 610 |
| **The cluster on the machine's disk** | 56, 77, 63 | 64 | 388 |

No setting was kept. More arenas gain 3% of the rate and take an import of large scans [past its budget](importing.md#speed-and-memory). `GOGC` would multiply the memory of a large catalog.
The disk matters most, so the earlier 51 to 55 may have been on one. That run did not say.

On four cores, where a series takes 128 ms, a profile with call stacks gave these parts.

| Part | ms |
|---|---|
| etcd's three members | 37 |
| The nodes' requests to etcd, in libcurl | 7 |
| The nodes' writes of segments, notes and records | 7 |
| The nodes' other work: calls, JSON, waking threads | 42 |
| The import's coding and sending of voxels | 12 |
| Its reading of 40 DICOM headers, twice | 6 |
| The rest of the import | 16 |

**The aim of 100 ms stays missed, and 100 a second is only near with disks in memory.** The voxels take about a fifth of the CPU. Most of the rest follows from ten calls to the catalog for a series, one after another:
five searches, a listing, the name's state, and the ingest's beginning, widening and commit. Most pass several barriers, and the holders ask four times whether the ingest is pending.
Halving that needs one call that files a whole series, or a batch of them. That is a new protocol on the path that keeps purged scans out, and was not built.

Two small parts were cut. The listing is now left out if the name has never had a version, and a path is hashed once for all open volumes, which took that check from 1.4 ms to 0.9.
By turns on four busy cores, a series took 139, 134 and 150 ms with them, and 156, 137 and 124 without, so their gain is within the noise.

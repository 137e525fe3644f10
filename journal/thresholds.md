# The thresholds of the client, the disks and repair

This entry comes from a branch whose client was not kept. [The protocol](../docs/protocol.md) has the client's present numbers.

The manual says what these mechanisms do. This file keeps the numbers that release 0.3.0 chose for them.

## Slow and silent nodes

A client judges each node against the others. When every node is slow, or its own link is, it moves nothing, since that would only add
reads. Time for which the client's own process did not run is held against nobody. `src/flow` has all of these rules.

**Hedging.** To hedge an ask is to ask the other holders of its extents too, and to take the first answer. The client does so in three cases.

| The client sees | After |
|---|---|
| Most of a request is in, and none of its other asks has ended for a while | 8 ms, plus half of the usual wait for an ask or of the request's own wait so far. An ask that is still making progress gets half as long again |
| A node does not answer a ping, and the other holder does | Twice the usual time in transit, plus 16 ms; 300 ms at most |
| A node answers pings, but nothing of this ask or of older ones, as with a hung disk | 1 s more than the usual wait |

A client earns one hedged extent for every 64 answers, and can save up 4,096. As that budget drains, the first delay grows in proportion.
A node that was hedged gets no new asks until it sends something.

**Steering.** Each node has a weight, which starts at 2. Below 1, it gets only that part of its work, and the rest goes to the second holders.
The weight is cut, by at most half for each round trip, when the node takes over three times the usual wait. When the node says that it is over 40% busy, and 20 percentage
points busier than the mean, the weight is cut at once to what the node can bear.
It also falls while the node is away, and it grows by a factor of e every 1.2 s. So a node that comes back with a cold cache takes its load back in about 3.5 s.

**The window.** A client keeps only as much in flight as its link delivers in 150 ms and one and a half round trips. That keeps a slow link full and its queue short.
When several requests want room, the one with the least left to ask for goes first. Every eighth turn goes to one that the last eight passed over, so a large request is never starved.

**Giving up.** Once a request is 300 ms old, the client pings each of its holders that it has not heard for 400 ms. If a node that it needs leaves a ping unanswered
for 300 ms, it also opens a new connection, since the old one may be backing off after lost packets. The request fails as `unavailable` when both holders of some extent
have been of no use for 1.5 s, counted from the request or from their last bytes. A request that lost time before it reached the nodes gets until 1.8 s.

A frozen node's machine goes on sending what the node had written. So the client also dates each answer, by when its ask was sent and how long the node held it, and gives
up on a node that has made nothing for 1.8 s. A node whose bytes arrive over 600 ms late is dialled again, so that it can show that it runs.
A request that gets nothing for 20 s from nodes that answer pings fails as `overloaded`.

An open goes to one node. Another is asked after 100 ms of silence, or after 400 ms if the first answers a hello meanwhile,
and at most three that are alive are waited for at once. Seeds are asked before other nodes. Time that the client's own thread
waits for a core does not count.

`slice` and `export` read the scan's record in their first three round trips. If no connection is accepted within 100 ms, they meanwhile connect to the nodes that they remember from earlier commands.

## The disk queue

A network thread starts its own reads, with `O_DIRECT`, and finishes them itself. It does so through a *port*, which is one
descriptor in its event loop. A completion wakes nobody: while reads are out, the port's timer goes off about once a millisecond
and collects them all. One more thread has a port for writes, indexes and the scrub. All ports share one queue for each disk.

| Where | Reads | Writes |
|---|---|---|
| io_uring is allowed | io_uring | io_uring |
| It is forbidden, as in many containers | `io_submit`, and threads for any read that would block | Up to 16 threads a disk |
| Both are forbidden | Up to 16 threads a disk | The same |
| tmpfs | Copied directly | Copied, and read back once, because the first read of such a page is slow |

Opens, syncs and folder operations run on a pool of threads, so that no caller is stuck in one. A hung disk holds up
only its own reads.

- A device is given only enough work to cover its latency. The rest waits in the node.
- Slices go first, then prefetch, then bulk work: ingest, export, repair and scrub. Bulk work keeps about
  an eighth of a saturated disk. Within a priority, clients take turns.
- Writes are 128 KiB, and only one is on a device while slices are being read from it. Otherwise at least three can be.
- A read that has another replica to try is answered as *late* when its disk is far behind the node's median
  disk: by 3 ms if the disk is `slow`, and by four times plus at least 25 ms if it takes 1.5 times as long as the
  others or has stopped completing. A disk that is merely busy keeps a slice's reads. Queued reads are
  judged again every 2 ms. A slow disk still gets a read every 100 ms, so that its recovery is seen.
- A disk queues at most 8,192 slice reads, 1,024 prefetches and 8,192 bulk reads. More are answered as late.

The throttle (`up --disk-mb-per-s`, `--disk-latency-ms`, `--disk-serial`) models a device below this queue.
Every read and write passes through it, rounded out to 4 KiB blocks. Syncs and folder operations do not.
For fault tests, the admin call `disk.throttle` can also make a disk `unreadable` or `full` until the node restarts.

Indexes are loaded when first needed, into a cache of 64 MiB (16 bytes an extent) and a quarter of the
process's descriptors, at most 8,192.

## Failing disks

| State | Meaning | The node |
|---|---|---|
| `ok` | | Reads and writes it |
| `slow` | A read takes over 2.5 times as long as on the node's other disks, through 0.2 s of work | Sends most of its reads to the other replica, and writes to it only what it keeps up with |
| `full` | Under 256 MiB or 1,024 inodes are free, or an eighth of a small disk's. Or a write was refused for want of space, quota, memory or descriptors | Reads it, deletes from it and keeps notes on it. Extents go elsewhere |
| `read-only` | It is mounted read-only, a write or sync failed, or it has data but is not on its usual mount | Reads it, and counts its copies as good. Everything is written elsewhere |
| `failed` | Its folder is absent, not mounted or in use as another disk, its label cannot be read, or about 16 reads in a row failed | Counts its extents as lost |
| `failed`, hung | It finished no read or write for 10 s, or kept a sync or a folder operation that long | Counts its extents as lost, fails its operations at once, and takes it back when it answers |
| `foreign` | Its label names another cluster or a later format, or it has a `label` or `drafts/` that Microtome did not write | Neither reads nor writes it |

A disk that could not be read or written is tried again after 1 s, and then at least every 10 s. If it recovers and has
another I/O error within the hour, the wait is four times as long each time, up to an hour.

| Event | Result |
|---|---|
| Power is lost | Sealed segments and acknowledged notes stay. Drafts are removed at the next start |
| A blob fails its checksum | The read goes to the other replica, and repair writes a new copy |
| A read fails | The same, but the copy counts again as soon as a read of it succeeds. The node tries it again by itself, and for any client that asks after 0.5 s |
| A read fails while surplus extents are being freed | Nothing is freed, and the controller tries again later |
| A disk is emptied, replaced or rolled back, even while the node runs | The node notices at its next status or audit, labels the disk if it is blank, and repair refills it |
| A disk is moved to another node of the cluster | Repair finds the copies that it holds. Versions never change, so they cannot be wrong |
| Two nodes are given one folder | The second fails that disk until the first lets it go. On a network file system whose locks do not reach across machines, the node that started last keeps it |
| A disk's folder holds other files | They stay. A node deletes only files with [the names that it gives](../docs/stored-formats.md#a-disks-folder) |
| A failed or read-only disk recovers | What it holds is served, and versions that were freed meanwhile are deleted from it |
| A disk becomes full during a write | Later extents go to the other disks |
| Another program takes a disk's last byte or inode | The node gives up a reserve of 256 KiB for its notes, so scans can still be listed and removed |
| A write fails | That node's part of the ingest or repair fails; nothing of it is acknowledged |

A scrub reads every blob and index at 4 MB/s a node, and counts each segment as 256 KiB more. It starts 30 s after the node, and then rests for ten
times as long as the pass took, up to a day.

## Repair

| Trouble | What repair does |
|---|---|
| A node is full or read-only | It keeps its share of a version until it would have to store more. Then the version moves off it |
| A node fails a write, fails calls or cannot read from its peers for 10 s, or copies for 10 s at a tenth of the others' pace | The same, for 30 s. The time doubles with each relapse, up to an hour |
| Nothing more can be done for a version | It is left alone until a node or a disk changes, or for five minutes |
| A job fails | It is tried again within 11 s, after all jobs that have not failed |

Four versions move at a time, and each gives up its turn after a minute. Those with the most holders short of copies go first, and then the smallest.

Repair gives way to viewers. Disks serve slices first, and a node that is cutting tiles rests between batches once its
machine is 30% busy. From 60% it repairs a quarter of the time, so a repair under peak load can take four times as long.

## A shared gateway

| What | How it is shared |
|---|---|
| Threads | A heavy slice never shares a thread with a light one. A slice is heavy if it has over 2²³ pixels, if the gateway merges over 2²³ samples for it, or if it may cross over 65,536 extents |
| Turns | Light slices are cut in turn. One token may have three quarters of an idle gateway, and busy tokens get equal shares. A token's requests start in order of arrival |
| Memory | A slice must leave free four times what its connection holds and a sixteenth of what its token holds, up to an eighth of the slices' memory. So a smaller request, or another token's, still finds room |
| Taking memory back | When a slice has to wait, readers who have left theirs unread for a second are cut off, if that makes enough room. Those who hold the most go first, and never for a token that holds more than theirs |

Slices get seven eighths of `--memory-mb`. That covers their tiles, slabs' partial results, and the copies made for PNG, NPY and gzip. A sixteenth keeps the buffers of
the latest slices for reuse, and a sixteenth is left for connections, which are bounded by their number and not by this option.

A gateway has at most about 110 threads, however many users it has, and at most 13 connections to each node. It needs a descriptor for each of those and for each caller.

## Threads

| Process | Threads |
|---|---|
| Node | One network thread for each core, which also reads and cuts for its connections; one thread for writes and other disk work; pools for calls that block |
| Client | One that plans and merges; one for calls; a few that wait for the catalog |
| Gateway | Up to 16 for callers' sockets; up to 12 engines, which all users share and which plan and merge or relay; one for calls; bounded pools for the catalog and for encoding images |

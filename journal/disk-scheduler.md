# Telling a slow disk from a busy one

## The problem

A slice waits for every disk, so one disk at 20% sets the pace unless its reads move to the other replica.
But a moved read is cached twice and loads a second disk, so healthy disks must keep theirs, also in a
jump that queues 160 reads on each. Nobody tells the node a disk's speed, and disks differ: some are bound
by bandwidth, some by seeks, some by a latency that overlaps.

The scheduler has no clock, so `tests/store/simulation.h` runs it over modelled devices. Four kinds were
used throughout: 100 MB/s with 0.2 ms, 400 MB/s with 0.1 ms, a hard disk, and 200 MB/s with 8 ms overlapped.
The last one broke most of the ideas.

## Measuring a disk

| Estimate of the time for one read | Result |
|---|---|
| The gap between completions while busy, with one sample's effect capped | Missed a disk set to 250 ms of latency in 20 rounds of 20. Its 50 reads finished together: one long gap, capped, then 49 gaps of nothing. |
| A read's latency divided by the work that shared the device (c8e8d51) | Saw that disk. But on the 8 ms device the depth grew by one read a round trip, and a lone read reset it: 8,000 reads took 1,649 ms against an ideal 1,311 |
| The same, but a lone read only rescales the estimate, and a read that was not held up can only lower it. The depth gets a quarter of headroom, to grow on (64547ea) | Within 15% of the ideal on all four devices. Kept |

The depth given to a device is its latency plus one timer tick, divided by that estimate: about four reads
at 100 MB/s. A fixed depth cannot serve both that disk and the 8 ms one, which needs 52.

## When to answer "late"

The reference is the median expected wait of the node's other disks, so a node that is busy all over moves
nothing.

The first guess was one rule, "more than 10 ms plus four times the others". On paper it fails a jump: with
53 ms on each healthy disk, the slow one would keep over 200 ms of reads. So a disk known to be slow gets the
tight rule, 3 ms more than the others, and the loose one only has to catch a disk that hangs.

The loose rule was still too tight. Hashing is uneven, and at the end of a burst the longest queue stands alone:

| Share of reads moved from healthy disks, worst of five seeds | 100 MB/s | Hard disk | 8 ms overlapped |
|---|---|---|---|
| Grace of 10 ms | 0.58% | 4.3% | 1.1% |
| Grace of 64 reads, between 25 and 100 ms | under 0.2% | under 2% | 0.63% |
| Also, a long service time counts only if responses are slower too | under 0.2% | under 2% | under 0.2% |

The last row is needed because a disk with overlapping latency that has had little to do looks slow by
service time alone. We had expected hard disks to move nothing. They do, and rightly: ten seeks of
difference is 80 ms. Their test allows 2%.

At 2% speed a single read is already late, so the disk would never be read again and never be seen to
recover. Every 100 ms one read is both answered as late and carried out, with nobody waiting for it.

What remains is the reads that the device already has when it turns slow. They set the worst wait in
`runs/disks.md`, and are why the depth is kept small.

## The rules in detail

These are the rules of 0.5.0.

A network thread starts its own reads, with `O_DIRECT`, and finishes them itself. It does so through a *port*, which is one
descriptor in its event loop. A completion wakes nobody: while reads are out, the port's timer goes off about once a millisecond
and collects them all. One more thread has a port for writes, indexes and the scrub. All ports share one queue for each disk.

| Where | Reads | Writes |
|---|---|---|
| io_uring is allowed | io_uring | io_uring |
| It is forbidden, as in many containers | `io_submit`, and threads for any read that would block | Up to 16 threads a disk |
| Both are forbidden | Up to 16 threads a disk | The same |
| tmpfs | Copied directly | Copied, and read back once, because the first read of such a page is slow |

Opens, syncs and folder operations run on a pool of threads, so that no caller is stuck in one. Files are closed on their disk's own threads, and reads
leave access times alone. A hung disk holds up
only its own reads.

- A device is given only enough work to cover its latency. The rest waits in the node.
- Slices go first, then prefetch, then bulk work: ingest, export, repair and scrub. Bulk work keeps about
  an eighth of a saturated disk. Within a priority, clients take turns.
- Writes are 128 KiB, and only one is on a device while slices are being read from it.
- A read that has another replica to try is answered as *late* when its disk is far behind the node's median
  disk: by 3 ms if the disk is `slow`, and by four times plus at least 25 ms if it takes 1.5 times as long as the
  others or has stopped completing. A disk that is merely busy keeps a slice's reads. Queued reads are
  judged again every 2 ms. A slow disk still gets a read every 100 ms, so that its recovery is seen.
- A disk queues at most 8,192 slice reads, 1,024 prefetches and 8,192 bulk reads. More are answered as late.

The throttle (`up --disk-mb-per-s`, `--disk-latency-ms`, `--disk-serial`) models a device below this queue.
Every read and write passes through it, rounded out to 4 KiB blocks. Syncs and folder operations do not.
For fault tests, the admin call `disk.throttle` can also make a disk `unreadable` or `full` until the node restarts.

Indexes are loaded when first needed, a large version's in pages. Their cache takes at most 256 MiB and a quarter of the
process's descriptors, up to 8,192.

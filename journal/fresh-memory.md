# Fresh memory is slower than the disks

## The problem

With 25 viewers, `tenth` had a median wait of 3.3 s in its first seconds, took ten seconds to recover, and then ran at
11 ms. The disks were 9% busy.

We first suspected the cold reads. A probe showed the cause: on this guest, touching 4 GB of new huge pages ran at
0.37 GB/s, and at 21.7 GB/s when run again at once. The host supplies a guest's memory on first touch, and takes freed memory
back. At 0.37 GB/s an extent's slot takes 180 µs, several times its read and decoding, on the node's one disk thread.

## Options

| Option | Result |
|---|---|
| Touch on first use (the baseline) | The stall above |
| Touch the whole cache at start | Not built: 1,000 idle test nodes would take 256 GB |
| Touch in the background, as far as the node has data to fill it (2b5bfc0) | 40 viewers still began with a 6 s backlog. The benchmark starts seconds after its ingest, and the touching had probably not ended |
| The same, and `cache.drop` waits for it (387a931) | The first second's median was 135 ms. The client's window was halved in the same commit |

A node that restarts under load still touches its cache while it takes its share back.

Slices' images have the same cost, about 30 ms for a peak slice, so each client recycles them.

## The backlog of a cold start

Forty viewers that start together on empty caches sometimes built a backlog that took ten seconds to drain: 5 runs of 19 on a Zen 4. Three changes followed. We kept no figures for each alone.

| Cause | Change |
|---|---|
| The kernel joins neighbouring mappings under one lock. A thread that mapped a new image waited for all who were touching theirs | A gap after each mapping (ee9895f) |
| The first read of a tmpfs page takes a lock that the whole machine shares | Read it back when it is written (15ff0a7) |
| At a re-ingest's commit, all of a scan's viewers went cold at once | Moving viewers have the new version read ahead for 0.4 s first (ee2d428) |

Afterwards, on a Zen 5, none of 13 runs with 40 viewers carried a backlog past its warm-up, and the p99 after a re-ingest's commit was 29 ms where the Zen 4 had given 468. The faster processor
explains some of that. Alternating the commits on a Zen 3 did not establish a gain: the newer had the lower p99 in 11 of 12 pairs, but also waited less for the host in every pair.

The gaps had a price that we missed. Linux allows a process 65,530 mappings, and joined ones count once. A Python list of 33,000 slices then failed. Only 4,096 at a time now get a gap (bdbac50).

## Backing the cache held a lock

`MADV_POPULATE_WRITE` holds the lock on all of a process's mappings while the host supplies each huge page, which took 13 to 15 ms. glibc grows a thread's heap by `mprotect`, which needs that lock.
So a restarted node that had many connections to set up was nearly mute until its cache was backed. A write that changes nothing faults the page under the arena's own lock (fac5f8a).

Three nodes with TLS and 1,024 MB of cache were stopped for 7 s and started, and then got 12 `slice` commands at once. The builds took turns.

| | All 12 had ended, ms | Failed as `unavailable` |
|---|---|---|
| 1a434d0 | 2,997, 2,714, 2,423 | 23 of 36 |
| With the writes | 543, 257, 538 | None |

It shows only once the host has taken the freed pages back, which is why a quick restart had never shown it.

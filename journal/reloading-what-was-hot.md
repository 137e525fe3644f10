# Reloading what was hot

**We built this, measured no gain, and took it out before its release.** The code is in fc88acef.

## The problem

A node came back from a restart with an empty cache. Clients gave it its load back over 3.5 s, and it then read everything that they asked for while they waited. In a rolling upgrade the next rack leaves soon after, and its viewers move onto those same cold nodes.

## The design

A node saves a *hot list* in its folder every 30 s, and when it stops. It has the numbers of the extents that viewers used in the last minute, the most recent first, and at most 65,536 of them. That is about 270 kB.
At its start the node serves at once, and one thread reads the list into the cache, up to three quarters of it. It keeps 256 reads under way, at the priority of a read-ahead, so a slice's reads go first and share any that they have in common.

Meanwhile the node raises the mean lag that it [already tells all clients](keeping-away-from-slow-nodes.md). That starts at 30%, for which it gets a sixtieth of its work, and falls to nothing as the list is read, or within 10 s.
Clients need no new rule. When all nodes start together they tell about the same lag, so little moves.

The list is only a hint. It has a checksum, and a bad one is deleted. Every extent comes from the store with its usual checks, so a stale entry costs one look-up. Removing a version deletes a list that names it, and emptying the cache ends the reloading and deletes the list, so a benchmark's cold start stays cold.

| Also considered | Why not |
|---|---|
| Save only at a stop, and delete the list on reading it | No purge could then meet a list, but a crash would leave none |
| Serve only once the list is read | A node whose partner is down must serve at once, and hard disks would take a minute |
| Read as bulk work | A disk that viewers use runs one such read at a time |
| Keep the cache in shared memory over a restart | Not built. It would tie the cache's layout to upgrades, and not outlast a reboot |

## Measured

`benchmarks/cold_caches.py --only rolling --scale 4 --nodes 32 --cache-mb 1024 --disk-mb-per-s 100` ran on a quiet guest of 32 cores, by turns, at b5ab2373. Its disks are modelled and computed.
One of four racks restarts every 7 s under 24 viewers, which keep the cores over half busy. That is harsher than a site of twelve racks. Cells are the late or dropped percentage in each 5 s from the first stop. No slice was wrong or failed.

| Seed | Before | With the hot list and [moves](moving-asks-off-slow-disks.md) |
|---|---|---|
| 11 | 2.3, 0.3, 0.6, 1.1, 2.5 | 2.4, 0.1, 0.0, 1.1, 2.9 |
| 12 | 1.3, 0.2, 0.0, 1.9, 1.0 | 1.1, 1.0, 0.1, 0.1, 0.3 |
| 13 | 6.9, 0.8, 3.0, 6.7, 1.6 | 3.0, 1.3, 0.8, 0.6, 1.1 |

Every rack was up within 3.1 s, with or without the list. The mean fell from 2.0% to 1.1%, but one seed of three gives most of that, and the host held up the guest in the first and the third. **The target of under 1% in every 5 s is missed here.**

A second visit timed the list by itself, at fc88acef, with only the first two racks restarting. The host held up the guest badly for seed 13.

| Seed | Without the list | With it | With it, and leaving over 3.5 s and not 1.5 |
|---|---|---|---|
| 11 | 0.2, 0.3, 0.4 | 2.4, 0.0, 0.0 | 0.9, 0.1, 0.1 |
| 12 | 0.0, 0.5, 0.1 | 1.3, 0.2, 0.1 | 0.0, 0.0, 1.0 |
| 13 | 6.7, 0.3, 7.6 | 4.7, 2.5, 1.4 | 0.3, 4.4, 4.1 |

**So the list shows no gain here, and in the two calm turns the first 5 s were worse with it.** That window holds the first rack's start. Our guess is that eight nodes which fill fresh caches at full speed take cores and memory from the others,
which separate machines would not. It was not traced. The scenario `rolling` of `benchmarks/machines` can tell, and if the list gains nothing there either, it should go.
Leaving more slowly moved the late slices to later windows, with the start, and so was not adopted. Handing the list to the partners before a stop was not built.

On disks that were already too slow for the calm load, with 4 to 11% late before any stop, single runs on shared cores showed no gain: 8 to 28% were late before, and 9 to 44% with the list.

## On separate machines

Thirty-six storage machines of 4 cores in twelve racks held 270 GB of real files, under 60 viewers, with TLS. The scenario `rolling` restarted four racks, 8 s apart.
1cf13a40 ran with and without the list by turns. The hosts were busy, and the figures leave out the 8 or so starved client machines of 30. No slice was wrong or failed.

| | With the list | Without |
|---|---|---|
| Late in the worst 5 s, % | 0.29, 0.25, 0.47 | 0.47, 0.19, 0.41 |
| Late in the whole run, %, with the same machines left out | 0.05, 0.02, 0.08 | 0.13, 0.01, 0.07 |
| p99, ms | 76, 73, 71 | 86, 68, 74 |
| Disk reads a slice | 72, 69, 71 | 73, 72, 71 |

**The target of under 1% is met either way, and the list makes no difference.** A node served again 0.3 s after its start, and its slow return already gives it 3.5 s to read what is in view.
A scrubbing viewer leaves an extent within a second or two, so most of what was hot before a stop is no longer wanted after it. That is our reading, and was not measured.
The list cost a thread, a file that a purge had to reach, and about 330 lines. A site with hard disks and viewers who rest might gain from it, but our one such trial did not.

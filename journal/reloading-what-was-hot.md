# Reloading what was hot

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
The list was not timed apart from the moves.

The first 5 s are among the worst, and they hold only the first rack's leaving and its start. The list cannot help the leaving: a quarter of what is in view moves to cold partners within 1.5 s.
Handing the list to the partners before a stop, or leaving more slowly, is the next thing to try. Neither was built.

On disks that were already too slow for the calm load, with 4 to 11% late before any stop, single runs on shared cores showed no gain: 8 to 28% were late before, and 9 to 44% with the list.

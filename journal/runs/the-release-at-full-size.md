# The release at full size

**Three questions, written before their runs.**

1. Does the [hot list](../reloading-what-was-hot.md) make a rolling restart any more timely? On one machine, the nodes that reload take cores from the others, so only separate machines can tell. Thirty-six are the fewest with three nodes in each of twelve racks.
2. How long does a rack's repair take to its end at the true size of a node, beside viewers? A repair stays within its cells, so 60 nodes with 11 TB give each node the work of 240 with 45.
3. How does the release compare with 0.7.2 on 240 machines with real bytes, by turns, when calm, at a cold start and in a crowd? And what breaks first under twice the load, and in a repair?

**The answers.** A rolling restart leaves under 0.5% late in any 5 s, [with the list or without](../reloading-what-was-hot.md#on-separate-machines), so the list went. The repair [ended in under 15 minutes](a-repair-to-its-end.md).
On 240 machines the release halves 0.7.2's median wait, and has a tenth as many late slices or fewer. But the hosts were three times as busy as the targets assume, and there it misses every one of them.

## The method on 240 machines

b7842973 and dbc9d368 each had a cluster of its own on the same 240 machines of 4 cores with AVX-512, so that each stored scans in its own way. Both clusters had to fit on the disks, so each held 1.9 TB of real files and not 2.4.
There were 400 viewers on 200 client machines, with TLS. They took three turns of the scenario `crowd`, which begins cold, is calm from 10 to 15 s, and then has the crowd. Before each turn all nodes were restarted. None of 1.7 million delivered slices was wrong.

**In any second, 25 to 37% of the storage machines lost over 30% of their time, and half of the client machines were starved.** Earlier visits had 7 to 15% of such storage machines. So every run is void as an absolute figure.
The two runs of a turn leave out the same client machines, which are 123 to 148 of the 200. Brackets include all of them.

## By turns

| Each turn | 0.7.2 | The release |
|---|---|---|
| Calm: p50, ms | 103, 107, 137 | 51, 47, 56 |
| p90 | 182, 215, 330 | 94, 87, 107 |
| p99 | Dropped in all three | 182, 167, 273 |
| Late, % | 7.7, 12, 23 [22, 25, 42] | 0.8, 0.5, 2.0 [8.9, 8.0, 10] |
| The crowd's 15 s: late, % | 53, 48, 61 [62, 61, 73] | 33, 34, 42 [41, 46, 54] |
| The cold start's first second: late, % | 89, 88, 94 | 51, 67, 69 |
| Its sixth second | 37, 41, 39 | 12, 7, 11 |
| CPU for a slice from 10 s on, ms | 76, 74, 82 | 61, 62, 64 |
| Slices that failed | None | 2, 0, 0 |

The calm stretch is only 5 s, and 0.7.2 had perhaps not got over its cold start by then. The CPU includes the crowd's, and the time that hosts stole in the middle of work. It is 0.78 to 0.83 of 0.7.2's.

## Where the time goes

These are means in ms from the request, in the calm stretch of the release's second turn.

| | A typical slice | The slowest 1% |
|---|---|---|
| Planned and sent | 0.2 | 7.4 |
| Half of its 65 nodes have answered | 13 | 34 |
| 90% have | 23 | 52 |
| The last has | 47 | 198 |
| An ask among the first 90%: for its node's thread; disks; cutting; network | 0.9; 0.0; 0.5; 11 | 1.0; 0.1; 0.5; 25 |
| The last ask: for its hedge; its thread; disks; network | 14; 7.5; 0.7; 23 | 124; 10; 5.8; 55 |
| Its node's stolen time in that second, % (the median machine's is 22) | 43 | 44 |
| The share that ten nodes ended, % | 22 | 97 |

The limit is the 23 ms by which 90% have answered, so the p99 is seven times that. The median storage machine was 39% busy, and its disks 6%. So it is the tail, and not the work.
**What stands in the way:** a slice needs about 65 nodes, and each cube has two holders. With a third of the machines slow, a ninth of the cubes have no quick holder, so every slice waits for a slow one.
One node ended half of the slowest slices, and most of their wait was for a hedge. We did not find whether the ration had run out. A third holder helped in [the first trials](../what-a-slow-machine-is.md), and [stand-ins](../stand-ins.md) did not.

### How much of the tail is the client's

`report.py` now sorts the slices by what their client's machine lost in that second. This explains a tail, and is no score.

| p50; p99 in ms; late | It lost up to 2% | Over 30% |
|---|---|---|
| [45 TB with nothing shared](the-whole-archive.md), where 8% of the storage machines were slow | 23; 50; none of 62,000 | 82; dropped; 19% |
| Six rolling restarts on 36 machines, where a fifth were | 20 to 23; 54 to 69; at most 0.04% | 52 to 72; dropped; 4 to 14% |
| The calm stretch above | 45; 170; 0.5% | 122; dropped; 32% |

So on the calmer hosts nearly every late slice was its own client machine's. Even a client that lost nothing had a p99 of three times the limit, where the aim is two.

## Past the targets

Each of these ran once, with the release, and leaves out its own starved machines. **They began with warm caches**, by [a mistake](#mistakes). That flatters the crowd most, which made 14 reads a slice and not 48.

- **The crowd says how large it is:** 23% of its 15 s were late, and 82% of its first second. That is worse than the 9% of [the last visit](the-whole-archive.md#the-crowd), on far busier hosts. The earlier code did not run here, so we do not know what [its new rules](../crowds-and-slow-machines.md) gain on real machines.
- **800 viewers:** 26% were late [46%], with the median machine 54% busy. All clients together got 6,500 exact slices a second on time, against 5,500 with 400 viewers. On 60 calmer machines, twice the load had left [0.1% late](crowds-on-sixty-machines.md).
  **No viewer was given a coarse picture, though all had opted in.** A viewer votes for turns only if its slice has queued at several nodes. Here the last ask spent 24 ms in its node's queue, and 89 in the network or waiting for a hedge.
- **A rack dies and is repaired, with real bytes:** 9 to 19% of each 5 s were late for the first minute, and 3 to 10% after that. It was 9% before the repair began, so slow holders of only copies did most of that.
  The repair wrote 7.0 GB/s to 173 nodes at first, and had copied four fifths of the extents after 67 s. The run ended before it did. The first hundred or so machines had joined at once, so the cells were uneven.
- **Six slices of the release failed as `unavailable`** in three runs, since their holders did not answer. Those nodes were running. We do not know how long their hosts had paused them. None of 0.7.2's did.

**What broke first** was therefore always a slow machine on which slices depended, and never the cores, disks or links of the cluster as a whole.

## Loading is slower

| Seconds for a loader, with all loading at once | 0.7.2 | The release |
|---|---|---|
| 240 machines, 1.9 TB, the release first: the median; the last | 86; 213 | 111; 261 |
| 36 machines, 270 GB, 0.7.2 first: the median of the 23 slabs; the last | 55; 106 | 114; 126 |
| The same machines, 20 scans of 1.8 GB, by turns: the median | 9.3, 10.5 | 12.1, 10.5 |

Our guess is that [whole second copies](../whole-cubes.md) send each stretch of an ingest to fewer nodes, so that a slow one holds it up more. It was not traced, and one machine does not show it. The release's 7.4 GB/s is still 14 times the target for arrivals.

## Mistakes

Taking out the hot list also took out the line by which `cache.drop` empties a node's cache. Three existing tests showed that, but only after these runs. The turns are not affected, since each began with new processes.
One start of the repair's run came after its own deadline, which wasted four minutes of 111 machines. On 240 the time of joining had passed again, since copying the programs took 80 s. Copy them first, and choose the time afterwards.
Starting and loading took over half of that visit. The three visits took 83, 223 and 684 core-hours.

# Moving asks off slow disks

## The problem

On sixty machines, a cold start's first second had 3 to 36% of its slices late, though the disks were mostly idle. [One traced run](runs/cubes-on-sixty-machines.md#bad-days) had asks that were not hedged for 755 ms.

`benchmarks/cold_caches.py` brings that about on one machine. Its nodes are real, with TLS and modelled, computed disks. Viewers arrive over 2 s, and each first slice reads about 8,000 extents.
With 16 nodes of 20,000 reads a second and six viewers, no slice was late, and the p99 was 87 to 136 ms. The busiest node's share of such a slice is about 900 extents, or 45 ms of its disks, and two or three slices overlap.
So the nodes' read path was not the cause, and we did not change it. With three of the nodes at an eighth of that speed, nearly every slice of the first 2 s was late. These are one viewer's first slices, in ms:

| Slice | Wait | Half of its nodes had answered | The last ask: waiting to be hedged; on its disks |
|---|---|---|---|
| The first | 595 | 64 | 585; 8 |
| The next six | Dropped | | |
| The eighth | 444 | 123 | 0; 359 |
| The ninth | 385 | 63 | 383; 2 |
| The tenth | 526 | 27 | 520; 5 |

Three things add up:

1. A job that is slow as a whole is patient, and a cold one always is.
2. The ration of hedges is 4,096 extents, and 125 more for each slice. A cold slice has 1,500 extents on the slow nodes, and patience grows as the ration drains.
3. A hedge leaves the first node's reads in its queue. So a slow disk stays full of reads that nobody needs, and the extents that no other node can give wait behind them.

## The design

**The client foretells an ask's wait from the pace of its reads.** A node sends what it has read every 3 ms, and its disks take turns among clients, so 20 ms of an ask show how long it will take. That needs no new field.
If that is over 100 ms, twice the job's own expected length, and three times the other holder's waits, the client asks the other holder. The slow node loses weight as if the ask had taken that long, so later slices start at the other holder.

**It then cancels the ask, and the node drops the queued reads that nobody else awaits.** A move therefore makes no second read, and needs no ration. What had no better holder is asked for again, and is now first in that client's queue.
Every other cancelled ask loses its reads in the same way.

Only slices that a person watches are moved, since only they have a deadline.

| Also considered | Why not |
|---|---|
| A node declines reads when its disks are slower than the cluster's | Not built. It would act sooner, but needs a cluster-wide figure on every node, and misses a host whose threads are slow to take the disks' answers |
| A node tells the length of its disks' queues | Not built. The pace shows the same with no new field, and also what part of the disks this client gets |
| Cancelled reads go on at the priority of a read-ahead | Not built. They would warm the slow node, but fill two caches, and need a bound of their own |

## What each part gained

A quiet guest of 32 cores ran 32 nodes and 24 viewers, by turns, with three seeds. Each node's disks read 13,000 extents a second, and a slow node's 1,700. Cells are the late or dropped percentage for each seed. No slice was wrong.
The switches are in b5ab2373.

| Four slow nodes in one rack | First second | Second second | The next two | Reads a slice |
|---|---|---|---|---|
| Before | 75, 87, 91 | 41, 56, 62 | 43, 64, 47 | 373, 535, 500 |
| Moves, and the weight falls at once by the ratio of the waits | 10, 28, 20 | 4.7, 4.8, 14 | 0, 1.7, 0.3 | 285, 350, 341 |
| **Moves, and the weight falls by the existing rule** | 0, 14, 36 | 0.7, 5.9, 15 | 0, 4.6, 0.8 | 285, 350, 340 |
| As the second row, but once a quarter of the job is in, and not half | 2.6, 32, 34 | 1.4, 5.9, 8.5 | 0, 3.9, 0 | 284, 354, 334 |

The last three cannot be told apart, so we chose the one with the least code.

| Six slow nodes in two racks | First second | Second second | The next two | Reads a slice |
|---|---|---|---|---|
| Before | 100, 90, 100 | 99, 96, 98 | 96, 95, 100 | 1,389, 1,447, 1,933 |
| The other holder is asked, but the ask is not cancelled until its job ends | 89, 63, 77 | 83, 79, 86 | 69, 70, 67 | 598, 640, 570 |
| Moves | 61, 45, 79 | 55, 31, 64 | 5.2, 9.9, 18 | 326, 377, 391 |

So most of the gain needs the cancel. What is left there are cubes whose holders are both slow: 200 extents take such a node 120 ms, and several viewers share it.

With all disks at 40% of that speed, the start is past their limit. Moves changed nothing there: 79, 80 and 100% were late in the first second without them, and 90, 80 and 99% with them. In the third and fourth it was 40, 48 and 59% against 36, 48 and 56%.

**The target of under 10% in the first second, and under 1% after, is missed with disks this slow.** A move begins only when half of the job is in, at about 55 ms, and the other holder then has more than its share to read.

## When all disks are full

Some node is then always far behind the rest by chance, and a move off it only fills a second cache. `Overload.LittleWorkMovesWhenAllDisksAreFull` allows 8% of the extents to go to second holders. Its simulated nodes drop no reads.

| No ask is moved if | That test | Beside slow nodes |
|---|---|---|
| Nothing | 8.2% | As above |
| Half, or a quarter, of the other nodes' disks have lately kept an ask a third as long | 8.8%; 8.5% | Not run |
| A tenth have | Failed too | Worse on sixty machines, below. Where a tenth of the nodes are slow, they excuse one another |
| **The viewer's pacer has found the cluster past its capacity** | Passes | Hedges of silent nodes have the same condition |

The runs above had no condition. The switches for these are in the history, with the subject "Trial: conditions for a move".

## On sixty machines

Sixty storage machines and 100 viewers ran `warm` by turns. The hosts were calmer than on earlier visits: 4 to 8% of the machines lost over 30% of a second. All nodes dropped the reads of cancelled asks. Starved client machines are left out.

| The clients | Late in the first second, % | In the next |
|---|---|---|
| No moves | 1.2, 14 | 0, 2.1 |
| Moves, unless a tenth of the other nodes' disks have lately kept an ask a third as long | 2.1, 3.2, 0 | 0.3, 0.9, 0 |
| Moves without that condition | 0, 0.5 | 0, 0 |

That meets the target, but so did one of the two runs without moves, and so few runs prove little. A rack's death was not run there. An extent that has lost its other holder cannot move, though its node's other work can.

## Wrong guesses

- We expected earlier hedges to be enough. By themselves, on five shared cores, they left 73 to 100% late in the first 2 s, because the slow nodes still made every read.
- We expected page faults, handshakes or the depth of the queues to matter. With even disks a cold start was on time, so we did not take those apart.

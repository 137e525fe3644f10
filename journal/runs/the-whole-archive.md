# The whole archive, at its true counts

**The first question, written before the run.** No cluster has held 6,000 scans of 45 TB on 240 nodes. Do the load, a full restart, its audit, a rack's whole repair and a growth by a tenth work there, and what breaks first?
That is about counts and not about cores, so most machines have one core, and nobody views. One machine has neither the memory nor the time for 240 nodes' true shares.

**The answer: the load and the restart work, and the repair does not.** It would have taken about an hour, with the machines a fifth busy.

## The first visit

The code was 3a3b994d. **The disks were [computed](../computed-disks.md)**, and the caches 512 MB. Twelve machines had four cores and 228 had one. All joined at once. Each step ran once, and the visit took 71 core-hours.

| | |
|---|---|
| Loading 6,000 scans, with 884 million extents and 56.6 TB stored | 97 s |
| `status` at rest | 0.5 s |
| A full restart: until the controller had loaded the scans; until a `status` that was polled showed every node up and audited | 17 s; 53 s |
| A node's memory, with its cache | 0.6 GB, and 1.1 at most in the repair |
| `status` with a rack down | 3 to 5 s |
| The same during the repair | **32 to 42 s**, in five of the calls. Three of those counted every extent as short of a copy |
| The repair, in its first four minutes | **2.7 GB/s, in waves from 1 to 4.4.** 145 turns of moves had ended, with 4,084 scans to repair |

The repair was not run to its end, and the growth was not run. Three things were wrong.

1. **Every move waited for its slowest node.** Half of a move's takers had ended after 4 to 20 s, and the last used the whole turn of 60 s. The 48 moves then held their places, and the other nodes idled. The slowest takers copied 5 and 6 MB/s. One was the controller's machine, which lost 43% of its time to its host.
2. **The controller's threads fought over one lock.** Each release woke all that waited, 4.5 million times in all. An audit takes that lock twice for each node, so it missed its 5 s. `status` then took every node for unaudited, and worked out each scan's placement to say so.
3. **A quarter of the nodes had nothing to copy.** A node's cell follows from its id, and ids follow the order of joining. Four cells had no node of the lost rack, and by their bytes some had three. The simulator had always joined them rack by rack.

## What we changed

`repair_at_scale --scans 1000 --taker-mb-s 60 --machine-mb-s 100 --slow-pace 0.25 --slow-spell-s 120` gives the same waves. **These are simulated**, one run each, in minutes of copying.

| | Half copied | 90% | All |
|---|---|---|---|
| 48 moves at once | 2.2 | 4.5 | 6.4 |
| 48, and a taker that is far behind its cell gets nothing new | 2.1 | 4.2 | 5.6 |
| **128 moves** | 1.3 | 3.4 | 4.6 |
| 128, and sparing those takers | 1.3 | 3.1 | 4.6 |
| 256 moves | 1.3 | 4.1 | 5.2 |

On another seed, 48 moves took 2.2, 4.3 and 5.7 minutes, and 128 took 1.3, 3.1 and 5.2. With racks that joined in no order, 128 took 1.4, 4.2 and 5.6.

We expected most from sparing the slow takers. But a slow machine is also the only source of a thirteenth of its cell's lost cubes, and no choice of heirs helps that. So the rule was not kept, and its trial is in the history.
In each run, 20 to 43 of the switches left spare copies, probably because takers were passed over for a slow source's fault.

The lock now wakes one thread. `status` estimates an absent rack's share from the holders alone, as it did for many small scans, and no longer from each scan's placement.

The cells stay as they are, with a row in the known issues. Heirs from other cells would raise the odds of loss several times. Choosing ids by rack would replace the one counter that [keeps ids from being given twice](../whose-id-is-it.md).

## The second visit

**The question, written before the run.** With those changes, on machines of four cores that joined in order, how long does the rack's repair take beside 400 viewers, and do they notice?
How do the main job with nothing shared, a crowd of 300 and a rolling restart fare on the whole archive? A crowd of 75 was too small to tell designs apart.

**The answer: the main job holds at 45 TB. A crowd's jumps do not, and the repair would have taken over half an hour.** None of 3 million slices was wrong.

The code was b27ff7a2, which has the fixed deal and the moves off slow disks, but no turns. There were 240 storage machines with AVX-512 and **computed disks**, 200 client machines, 400 viewers and TLS. Each scenario ran once, and 0.7.2 cannot run on such disks.
In any second, 7 to 8% of the storage machines lost over 30% of their time. The figures leave out the 30 to 40 starved client machines, so **every run is void as an absolute figure**. Brackets include them.
The visit took 660 core-hours, a third of it in starting machines. That left nothing for the rolling restart, the repair's end or the growth.

| | p50, ms | p90 | p99 | Late, % | Reads a slice |
|---|---|---|---|---|---|
| The peak, for 6 s | 23 | 35 | 53 [228] | 0.00 [1.1] | 89 |
| Nothing shared | 24 | 37 | 62 [∞] | 0.04 [1.6] | 119 |
| A crowd of 300 | 32 | 106 | ∞ | 7.3 [10] | 36 |
| The same, declared | 31 | 145 | ∞ | 9.0 [12] | 36 |
| A rack's loss and the first 7 minutes of its repair | 36 | 86 | 340 [∞] | 1.7 [3.9] | 63 |

The crowds' rows include 5 s before the crowd. The first cold start had 11 and 3.5% late in its first two seconds, and three later ones at most 1.2%.

### Where the time goes

Means in ms from the request, with nothing shared.

| | A typical slice | The slowest 1% |
|---|---|---|
| Planned and sent | 0.1 | 2.6 |
| Half of its 62 nodes have answered | 11.0 | 41 |
| 90% have | 16.3 | 55 |
| The last has | 23.8 | 86 |
| An ask among the first 90%: for its node's thread; disks; cutting; network | 0.4; 0.0; 0.4; 9.6 | 0.6; 0.2; 0.4; 35 |
| The last ask: for its hedge; its thread; disks; network | 3.6; 4.2; 0.2; 15 | 14; 8.3; 2.4; 58 |

The limit is the 16 ms by which 90% have answered, so the p99 is 3.8 times that, where the aim is 2. A slice took 38.5 ms of the nodes' CPU, computing the blobs included, and 8.2 of the client's. The median storage machine was 41% busy, and its disks 8%.
The slowest slices are slow from their first half on, in the network or the client's socket. So most of what is left is not one node's fault.

### The crowd

Between jumps, under 0.6% were late. **In the second of its start and of each jump, 24 to 32% were, and 23 to 57% if it declared itself.** The simulator had given the declared crowd none.
In one such second, the slowest 1% waited for loans: 100 to 130 ms at a typical node, and 300 to 500 at the last. Two nodes ended all of those slices in the declared run. A slow relay or caching node is not hedged while it answers pings, which is our first suspect.
The earlier deal was not run here, so we do not know whether the new one gains at this size. [Copies on disk](../a-fixed-deal.md), which would make a jump move nothing, are the other next step.

### The repair

`status` now took 1 to 4 s throughout, and raised no false alarm. In 7 minutes of copying, 50 of 148 million extents got their second copy, at about 3.7 GB/s.

**The machines were meant to join in order, but the first seventy or so joined at once, and one cell had four nodes of the rack.** About that cell's number of nodes copied at their floor of 40 MB/s, and were 60 to 74% busy. The median taker copied 18 MB/s.
That cell's 11 nodes had about 950 GB to copy, so we calculate 36 minutes. Every move waited for them and gave up its turn after 60 s, so no scan had ended, and `status` showed no fewer extents with one copy.

The rack's first 5 s had 3.1% late. Half of the 87 windows of 5 s had 1% or more, and the worst 7.1%. The slowest slices waited for a slow machine that held the only copy.
Seventeen slices failed as `unavailable`, in two bursts, when such a holder did not answer. We did not check how long it was silent.

**What stands in the way of 15 minutes:** with even cells the floor gives 20, and a machine that is 60% busy gets no more than the floor. Going faster there would make more slices late. So it needs takers from outside the cell, at a cost in the odds of loss, or cheaper copies.

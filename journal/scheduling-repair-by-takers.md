# Scheduling repair by its takers

## The problem

On 240 machines, a rack's repair copied 1.06 GB/s, to 30 of 220 nodes at a time. At 45 TB that is over an hour with one copy.

The queue of jobs charged a move to every holder of its scan, until its last taker had ended. Large scans lie on nearly every node, so six moved at a time.
[Half of a move's takers had ended after 377 ms, and the last after 3.6 s](runs/the-full-size-with-shared-lags.md#the-repairs-start). The others waited.

## The limit

A rack of 20 holds 4.6 TB, which is 21 GB for each node that is left. Both copies stay in a cell, and some cells lose two nodes, so the busiest taker has 1.8 to 1.9 times that.

| What the busiest taker gets | It needs, minutes |
|---|---|
| 40 MB/s, the floor on a busy machine of four cores | 15.5 to 16.5 |
| 100 MB/s | About 6.5 |
| A whole link of 10 Gbit/s | 0.5 |

So no schedule reaches 15 minutes at the floor, and links are far from the limit. Both the schedule and the rate had to change.

## What we did

| Change | Why this way |
|---|---|
| Each taker has a queue of fills at the controller, and works on 8 large ones or 16 small ones. Moves start however busy their nodes are, up to 48 or a bound on their memory | A fill then waits only for its own node. At the controller the queue also protects the threads of nodes that run 0.7.2 |
| Fills of last copies go first in that queue. Beside them, others run one at a time | A drain must not halve a repair's rate, nor stop for ever behind a source that crawls |
| A taker is judged slow by the time for which it had the fill, and by how many others it had | Or the nodes with the longest queues would be passed over |
| Beside viewers, a taker's rate rises until its machine is 60% busy, and never falls below the floor | It was the floor over a function of the load, whatever a byte cost. With viewers at 40% and 0.1% for each MB/s, that settles at 70 MB/s by calculation, and the new rule at 200 in its test |
| A source answers copies in short turns of background work | It used to encrypt and send them as their reads ended, ahead of viewers' turns |
| A connection that has only background work marks its packets as bulk | A queue with bands, such as `pfifo_fast`, then sends tiles first. Exports are marked too, or one at a link's full rate could starve a repair |

## In simulation, at true counts

`build/benchmarks/repair_at_scale` runs the real controller and 240 agents on a simulated clock, with every extent of the archive. **Stores and links are a model**: a rate for each taker, source and pair. There are no viewers.
The controller's processor time does not move the clock. A profile put it at about 90 s for each TB, on a crowded machine, which is half a core in a repair of 15 minutes. Each row is one run, and times include the 30 s until the rack counts as lost.

| Scans | Model | Schedule | Minutes | GB/s | Nodes copying | The busiest taker alone, minutes |
|---|---|---|---|---|---|---|
| 6,000 of 45 TB, striped | Takers at 40 MB/s | 0.7.2's | 34.0 | 2.3 | 78 | 15.5 |
| | | By takers | 18.8 | 4.2 | 135 | 15.5 |
| 6,000 others, with whole cubes | Takers at 60 MB/s and pairs at 16. A shifting tenth of the machines at half speed | By takers | 14.9 | 5.4 | 170 | 11.0 |
| 600 of 4.2 TB, striped | Takers at 40 MB/s and pairs at 8. A tenth at a quarter | 0.7.2's | 7.9 | 0.97 | 80 | 1.6 |
| | | By takers | 2.8 | 3.1 | 144 | 1.6 |
| 600, with whole cubes | The same | By takers | 3.2 | 2.6 | 144 | 1.7 |
| | Takers at 40 MB/s | By takers | 2.3 | 4.1 | 114 | 1.7 |
| | Takers at 100 MB/s | By takers | 1.3 | 9.4 | 130 | 0.7 |

Pairs at 8 MB/s stand for the smallest batch over a round trip of 15 ms, as through the tunnels of those machines. That model was not fitted, and gives 0.7.2 about the rate that it had there.
Every switch must find each node with just its new share. That held in all runs but that one of 0.7.2, where 15 did not, probably because slow takers were passed over and left spares.

The second row copied half of the bytes in 8.7 minutes, and 90% in 15.9, so there is no long tail. It is 1.2 times the limit. Not all nodes copy, because those of cells that lost one node have half as much to do.

## With real bytes

`benchmarks/rack_repair.py --nodes 48 --racks 6 --viewers 16 --scans-gb 24 --largest-gb 3 --mbit 300 --seconds 36 --seed 8311` ran on a quiet machine of 32 cores, with TLS and files in memory, by turns with 0.7.2.
The new build had whole cubes and all of the above but the marks. No slice was wrong or late in either.

| | 0.7.2 | Now |
|---|---|---|
| MB/s | 346, 402, 334 | 554, 573, 511 |
| Seconds | 14, 13, 14 | 9, 9, 10 |
| Slices meanwhile: p50, ms (calm: 2) | 7, 7, 6 | 9, 9, 9 |
| Their p99, ms (calm: 5) | 22, 23, 23 | 21, 22, 21 |

The marks were tried by themselves on 12 nodes that shared four busy cores, one run each. `--bands` gives each link two strict bands.

| Links | | Late in the worst 5 s, % | Before the repair | Repair, s |
|---|---|---|---|---|
| 80 Mbit/s | 0.7.2 | 12 | 0 | 19 |
| | Now, in one band | 8.1 | 0 | 20 |
| | Now, in two | 0.2 | 0 | 24 |
| | The same with whole cubes, and exports marked too | 0 | 0 | 23 |
| 35 Mbit/s, which viewers overload | Without marks | 87 | 35 | 22 |
| | With them, in two bands | 40 | 30 | 47 |

We feared that strict bands would starve a repair on overloaded links. It took twice as long, and ended. A queue without bands gains nothing: there, each source's takers together still keep four extents each in its link, which is 13 ms at 1 Gbit/s.
`fq_codel` ignores the marks but keeps flows apart. This kernel lacks it, so it was not tried. We set no DSCP, since we had no switch to try it on.

## Small scans

**The aim of 300 a second is missed.** `benchmarks/control/small_repair.py` killed three of 15 nodes in turn, with scans of 128×128×40 in memory. All processes shared four cores of a machine that other work overloaded.

| Layouts | Scans on the lost node | Repaired a second | CPU ms for each: etcd; the controller's node; the other nodes |
|---|---|---|---|
| Striped | 600 of 600 | 34, 36, 38 | 16 to 18; 20; 40 to 44 |
| Narrow | About 200 of 1,500 | 81, 59, 66 | 8 to 15; 7 to 14; 21 to 22 |

Both had the new schedule, and 0.7.2 was not run beside them. The second row's repairs took only about 3 s, so the planner's tick and the polling of `status` weigh on it.
Those times fill 2.5 to 3 of the four cores, and 300 a second would need 13 ms in all. Each move still makes its own calls, files and three transactions. Only etcd's requests are shared, and no batches were built.

## What we did not do

| Option | Why not |
|---|---|
| Only raise the limit of moves on a node | Each move holds one of the node's 24 threads, and one slow node would still stop every wide scan from starting |
| 16 large fills on a node | Tried first. A fill seals its files every 2 s, and there were 3.3 calls for each taker of a move, against 1.3 before and 1.6 now. With whole cubes it is about 3, since a fill then has 54 MB from one source |
| Spread a cube's new copy over several takers | One move's busiest taker has four times the mean, but over the whole repair it has under twice, and that comes from the cells. It would also undo [whole cubes](whole-cubes.md) |
| Let other cells take from those that lost two nodes | Their sources would still send as much, and their disks would share extents with more others, which raises the odds of loss |
| Split the cells of a doubled cluster by a step, and not deal the cubes again | Half of the second copies would be in the wrong half. So a quarter of all copies would still move, for a new format |

## Wrong guesses

We first let a move wait in its taker's queue whatever had become known meanwhile. Behind a source that crawls, each 16 of them then found that out again, and another scan's repair waited for over 30 s. A fill that waits now gives way once its link is known to be slow.

The first run of the marks showed nothing, because the benchmark's packet filter overwrote them.

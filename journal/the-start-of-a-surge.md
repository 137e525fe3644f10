# The start of a surge, distance, and turns at the disks

19259c2 has every rule below behind a switch. Simulated figures are from `tests/flow/queue_site.h`, where capacity is 840 slices a second.

## Why a surge's first slices took seconds

Six TLS nodes had two cores and 200 viewers had eight, of a guest whose other 22 cores were full. In a profile of 0.6.0, clearing fresh pages took four times as long in the merging threads as anything else there.
Each running slice needs an image, [fresh memory is slow](fresh-memory.md), and a newcomer could begin nine slices before its first ended and told it of the surge.

Now a person's view begins nothing beside its first slice, or beside one that has run for 130 ms and half as long again as usual. Where nodes are full, one wait of 175 ms starts the resting.

| Simulated: the first 1.5 s at three times capacity | Timely a second | Worst share | Bad slices on paused hosts |
|---|---|---|---|
| 0.6.0 | 574 | 0 | 2.6% |
| Nothing beside a first or a late slice | 747 | 0.15 | 3.3% |
| The same, with 60 ms for 130 | 772 | 0.15 | 4.4% |

Resting after one wait added nothing there, and was not timed by itself on real nodes, where the first waits are longer.

On real nodes a ramp gave 0.6.0 a capacity of 766 slices a second, and each surge asked for 2,360 for 12 s. The guest's load changed much from run to run, and capacity was measured once. `benchmarks/overload.py` has the arrangement. No slice was wrong.

| | Timely a second | Worst share | Slowest end, s | p99 from 2 s after, ms |
|---|---|---|---|---|
| The pacer of 0.6.0 | 326, 332, 370, 574 | 0.24, 0.15, 0.35, 0.36 | 2.8, 3.0, 1.8, 4.4 | 18 to 54 |
| Now | 460, 142, 654, 792, 619 | 0.32, 0, 0.33, 0.32, 0.32 | 1.3, 7.5, 1.3, 0.7, 3.9 | 16 to 28 |
| Newcomers connect as they come | 211 | 0 | 7.7 | 29 |
| Through a gateway, to which the new rules were not applied | 818 | 0.84 | 2.1 | 19 |

Only the last old run and the last three new ones took turns, so the gain on real nodes is likely and not proven. Nobody was told `unavailable`.

We took the ingests out of the traces: with the nodes on two cores, each made most slices late for up to a second, at two thirds of capacity too. We did not find why.

**What still misses.** Each of the 170 newcomers in that one process still needs one fresh image, and in the worst run only 2.9 of the ten cores were busy. The timely rate swings between 150 and 860 within a surge. In the one dip that we read slice by slice, nearly every slice had asked twice for about one node's share.
We do not know whether those hedges cause the dip or follow a node's stall. `NOHEDGE` in 19259c2 stops them while a viewer rests, and has not been timed.

## Distance is not a queue

The shortest transit of a slice's asks is the same from slice to slice if it is distance. So the least of the last three is taken off, less 16 times their spread.

| Simulated | Dropped with 100 ms of delay, in the first 4 s | Bad slices later | Worst share on a full shared link |
|---|---|---|---|
| 0.6.0 | 66% | 77 to 79% | 0.77 |
| Believe the first slice, and 8 times the spread | 3.7% | 0 | 0.45 |
| **Kept:** three slices and 16 times, with the rules above | 7.4 to 7.7% | 0 | 0.76 to 0.78 |
| No pacer | 1.7% | 0 | |

The drops that remain wait behind a first slice that needs three round trips. With no pacer they are late instead: 13% of that span's slices are bad either way.

## Paused hosts: little is the pacer's doing

Each cell is the share of slices that were late or dropped, at half of capacity.

| Rule | Paused 25%, for 25 ms | 10%, for 60 ms | Timely on full links |
|---|---|---|---|
| No pacer | 1.6 to 2.1% | 4.8 to 5.4% | |
| 0.6.0 | 2.6, 3.3% | 4.4, 5.0% | 874, 882 |
| Take off the client's own pauses | 2.3% | 4.9% | 877 |
| Begin resting by the 75th percentile of transits | 2.6% | 4.3% | 344 |
| Five long waits, not three | 2.5% | 5.4% | 882 |

None was kept. The pauses themselves make nearly all of those slices late.

## Disks: even fixed turns miss

A moving viewer needs the same extents however few slices it takes, so only taking turns saves reads. To see what a controller could hope for, we gave every simulated viewer fixed turns, at twice capacity.
Each cell is the timely share of capacity over 30 s, and the worst viewer's share of the mean.

| Moves, then waits, s | Caches are the limit (1,125 a second) | Disks are (about 530) |
|---|---|---|
| No turns | 30%, 0 | 32%, 0 |
| 1, 2 | 53%, 0.60 | 37%, 0.11 |
| 2, 3.5 | 60%, 0.60 | 49%, 0.22 |
| 4, 6 | 65%, 0.42 | 60%, 0.03 |
| 8, 10 | 59%, 0.03 | 61%, 0.05 |

Each turn begins by reading a whole plane, which costs as much as over a second of moving. No setting reaches 70%, and the best freeze a viewer for 6 s, who now gets four late slices a second. So turns were not kept.

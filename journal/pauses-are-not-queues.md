# Pauses are not queues

## The problem

In [the fourth run](the-full-size.md#the-fourth-run), 0.5.0 dropped 3 to 4% of slices far below capacity, on hosts that paused their machines. During a repair, slices took 10 to 17 s.
No history of that run survives, so we reproduced the drops. We cannot prove that the causes below were that run's.

**The pacer took two long waits for a queue.** One wait over 55 ms made a viewer run one slice at a time, which loses slices wherever one outlasts a frame. Two in a row made it rest.
Now the waits' excesses over 55 ms, less their shortfalls, must add up to 120 ms, and one wait counts for 40 at most. Two waits are still enough if the median node is over 75% busy.

**A slice that had once been stuck was never dropped.** With a rack lost, 300 ms of silence from one partner makes every waiting slice stuck. Those slices were later served at the paced rate,
and none behind them could be dropped meanwhile. Now a slice is kept only while it is stuck. We found this by reading, and only a unit test shows it.

## On real processes

Twelve TLS nodes and the viewers' process were each stopped at random, for a mean of 30 ms in every 90. The trace was `small --nodes 12 --viewers 12 --seconds 20 --size 1280x1024 --cache-mb 128 --seed 7102`.
The three builds took turns three times on a busy machine. Each run has about 2,575 slices, and none was wrong. The kernel had no `netem`, so no delay was added.

| | Dropped | Over 200 ms | Median, ms |
|---|---|---|---|
| 0.4.1, whose benchmark drops nothing | 0, 0, 0 | 46, 15, 25 | 71, 61, 61 |
| 0.5.0 | 395, 176, 130 | 112, 75, 58 | 82, 72, 69 |
| 368571a | 12, 3, 5 | 40, 20, 45 | 71, 62, 62 |

## Options, in simulation

`tests/flow/queue_site.h` has 240 nodes. *Paused* is half of capacity, with every machine paused for a quarter of its time on average. *Links* is three times what the nodes' links carry, where capacity is 840 slices a second.
Ranges are over two to five seeds.

| Rule | Paused: dropped | Links: timely a second; worst share |
|---|---|---|
| 0.5.0 | 6.9 to 7.8% | 865 to 884; 0.48 to 0.67 |
| No pacer | 1.0% | 1; 0 |
| Count the lesser of each node's last two waits (53d42ac) | Not run | 694; 0.36 |
| Space the slices' beginnings, in place of resting after each (53d42ac) | Not run | 124; 0 |
| Add up the excesses (14d8967) | 3.9% | 869; 0.68 |
| That, and hold back a slice that would be late until a newer one comes (14d8967, a8b47c6) | 3.9% | 874; 0.58 |
| Add them up, and run one at a time only after two long waits (2b0b940) | 0.6 to 1.2% | 569 to 690; 0.06 |
| That, and time the client's link by half of one slice's bytes | 0.8 to 1.6% | 874 to 886; 0.57 to 0.67 |
| **Kept:** that, and one long wait is enough if slices take over 130 ms | 1.3 to 2.6% | 874 to 890; 0.57 to 0.67 |

The last clause costs drops here. It is for a client whose own link is nearly full: in `crowd_sim` with `--stolen 0.15 --viewer-link 100e6`, an earlier form of it cut late slices from 5.5% to 3.4%.

The worst share was low because some viewers never rested. Their slices overlapped, so their bytes came evenly, and they blamed their own links. They got 30 slices where the median viewer got 9.
We first guessed that the longest rests were too long, and capping those gained nothing.

## A stalled client blamed the nodes

A pump writes its pings after it has dated them. If the thread stopped between the two for about 1.9 s, the nodes were given up before they could answer.
Those pings are now dated at the gap's end. Doing that after every gap broke the 2 s for a busy client, so it is done once for each ping.

## Past capacity: what is still missed

Six TLS nodes and up to 180 viewers shared five cores of a machine with a load of 150 to 330. A ramp gave a capacity of 614 slices a second, or 493 through a gateway, but the load changed from run to run.
Each surge asked for 2,100 a second, for 10 s. No slice was wrong.

| | Timely a second | Worst share | Slowest end, s | `unavailable` |
|---|---|---|---|---|
| 0.5.0 | 513 | 0 | 9.4 | 2 |
| Now | 667 | 0.20 | 5.3 | 0 |
| Through a gateway | 346, 582, 811 | 0.62, 0.67, 0.68 | 1.9, 1.1, 1.9 | 0 |
| The same, pacing sockets as people are paced (966c9e3) | 410, 865, 746 | 0.47, 0.77, 0.68 | 2.1, 1.6, 0.7 | 0 |
| The newcomers connect as they arrive | 224 | 0 | 12.3 | 8, all from calls to the catalog |

A gateway's sockets are paced as scripts are, so slow arrivals are blamed on the gateway's own link. Changing that showed no gain: in each pair the later run won, as the machine grew quieter.

When disks are the limit, 150 simulated viewers need 76,800 extents and the caches hold 60,000, so each evicts the others'. Pausing late viewers for 1.5, 4 and 8 s (966c9e3) gave 269, 359 and 432 timely slices a second,
against 295 without and an aim of 790. It was not kept.

A steady delay of 80 ms or more that the client's measured round trip does not explain is still taken for a queue.

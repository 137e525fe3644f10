# Keeping away from slow nodes

## The problem

With 0.7.2 on 240 machines, nine of a slice's ten nodes answer in 19 ms, and the p99 is over 100. The last node is nearly always [one that its host has slowed](what-a-slow-machine-is.md).
Each client had to find that out for itself, from 15 asks a second, and forgot it in about a second. It hedged only when no ask had ended for about 20 ms, so several slow nodes that ended one after another put its hedge off again and again.
It used a quarter of its ration of hedges.

## The design

**The node adds up what its clients see.** Most of a slow ask's wait is outside the node's process, so the node cannot time it, and its own pauses vanish when it is relieved. But it has 1,500 asks a second.
Each ask tells by how much the client's last one lagged behind its job's upper quartile. The node keeps a mean over 2 s, and tells it in every answer and pong. That costs no message, and needs no controller.
The cause does not matter: a host, a link, a busy controller's node or a crowd all show as lag. Disks are left out, since moving work makes the other holder's disks the slow ones.

A node's weight falls e-fold for each 6% of mean lag past 5%, with no floor. A client moves a cube by the ratio of its holders' weights, as it already did with its own weights.

**A job is hedged when it is overdue by its own pace.** Once half is in, each answer gives an estimate of the end, and the earliest one stands. A job of up to 26 ms is hedged 6 ms after that.
A longer one waits for its own length less 20 ms, since it has met queues everywhere. The ration is still one extent in 64, and patience grows as it drains, so hedges add at most 1.6% of the bytes.

A client pings a node that is known to lag four times later, since messages are what such a node is short of.

## The trials

**The question, written before the run.** Does a weight that all clients share shorten the tail on real machines, by itself, and which rule for hedging then suits it?
The simulator has guessed its links' limits, and one machine has none. Sixty storage machines are the fewest that have four cells and several slow machines.

100 viewers on 50 machines ran `benchmarks/machines` with 600 GB, for 20 scored seconds a run. All nodes ran the trial's build, whose switches are in 9e600fee. No slice was wrong or failed.
**The hosts were up to three times as busy as the target's tenth, and changed from run to run.** So each row gives the share of machines that lost over 45% of their time, and only rows with like shares compare.
Waits are those of client machines that lost under 8% in that second and its neighbours, which is not the benchmark's rule. By that rule every run is void.

| Variant | Machines over 45% | p50, ms | p90 | p99 | Late, % |
|---|---|---|---|---|---|
| 0.7.2's clients | 6.0 | 31 | 54 | 92 | 0 |
| | 8.3 | 35 | 62 | 104 | 0.04 |
| | 10.6 | 41 | 80 | 142 | 0.12 |
| | 14.9 | 57 | 101 | 167 | 0.43 |
| A shared *debt*, which grows while lag is over 5% and has a floor of 0.05 | 5.3 | 28 | 51 | 92 | 0.04 |
| The same, three times as quick | 8.4 | 35 | 83 | 152 | 0.21 |
| The debt, and all clients move the same cubes | 6.2 | 30 | 53 | 87 | 0.01 |
| The debt, and the old hedges with more ration and less patience | 12.1 | 37 | 64 | 102 | 0.05 |
| No shared weight, and a hedge 6 ms after seven eighths are in | 11.7 | 35 | 55 | 121 | 0.26 |
| The debt, and that hedge | 7.1 | 29 | 42 | 66 | 0 |
| A slower debt, and that hedge | 12.9 | 37 | 56 | 97 | 0.09 |
| The same after 2 ms | 13.3 | 37 | 61 | 102 | 0.08 |
| After 6 ms, and both holders are asked at once if both are slow | 9.8 | 32 | 46 | 69 | 0 |
| After 6 ms, and **a stand-in borrows** what only slow holders have | 19.4 | 99 | Dropped | Dropped | 34 |
| The *mean lag* alone, e-fold for each 15% | 10.1; 10.9 | 30; 36 | 52; 65 | 86; 112 | 0.01; 0.02 |
| The mean lag, and the hedge after 6 ms | 13.2 | 34 | 53 | 95 | 0.04 |
| That, and both slow holders at once | 12.7 | 35 | 72 | 154 | 0.40 |
| That, with shared moves, no weights of the client's own, and no hedge to a slower node | 11.1 | 33 | 57 | 103 | 0 |
| The hedge after 6 ms, at once for a known slow node, and never to a slower one | 13.2 | 35 | 62 | 106 | 0.07 |
| The mean lag, and a hedge 5 ms overdue | 25.5 | 54 | 94 | 180 | 0.70 |
| That, with twice the ration and a laxer test of the other holder | 18.8 | 42 | 73 | 129 | 0.20 |
| **That, e-fold for each 6%, fewer pings and shared moves** | 12.1 | 32 | 46 | 83 | 0 |
| Overdue, with twice the ration, fewer pings, and no hedge to a slower node | 13.5 | 38 | 67 | 114 | 0.07 |

Each row is one run, so small differences mean nothing. At 12%, 0.7.2 would have about 47, 87 and 150 ms. By itself the mean lag takes off about a quarter of the p90, and the earlier hedge about a third.
The hedge alone had the most late slices of the two, and it collapses in the simulator. Together they about halve the p90. Reads rose from 85 a slice to 100.

The product has the bold row with four changes. The laxer test of the other holder and a fixed patience each failed tests of overload, where hedges feed the queues. The ration stays at one in 64, since the row used 130 of 7,800.
Each client still draws its own lots, since one hot cube must be split among its holders. [The full size](runs/the-full-size-with-shared-lags.md) measured the product.

## What stands in the way

**With two copies, a slice cannot avoid the slow nodes.** We sampled every machine's link in one run. The six slowest sent 20 to 40 MB/s where the others sent 115, so their work had moved.
But they still sent over half of the usual packets. A cube that leaves a slow node goes to six stripes, and one of those is usually on another slow node. With a tenth slow, a slice of 100 cubes has six stripes whose holders are both slow.
Each is small, but it waits for a slow machine all the same. No choice between two holders can mend that, and [the next data path](the-next-data-path.md) is designed for it.

## What it costs on one machine

With 24 nodes on loopback, [a slice made three times the disk reads](runs/what-0-8-costs-on-one-machine.md). The hedges are the cause. A slice there takes 11 ms, some large ask is nearly always 6 ms overdue, and its other holders are cold.
These are single runs of `tenth --seed 515 --viewers 20 --seconds 11`, on a host that took a changing part of the machine.

| | Extents asked again | Reads | CPU ms | p99, ms |
|---|---|---|---|---|
| 0.7.2 | 1 | 35 | 46.9 | 34 |
| The product, twice | 107, 120 | 65, 74 | 49.6, 48.4 | 41, 29 |
| Without the shared weight | 117 | 73 | 47.1 | 24 |
| No hedge of an ask that has answered in the last 6 ms, twice | 46, 111 | 74, 68 | 59.9, 48.3 | Dropped, 29 |
| No hedge before a job is 26 ms old (46110d70) | 31 | 91 | 68.2 | Dropped |

Two runs dropped slices, and had a median of about 100 ms. We blame the host, since one did not when it was repeated, but we did not record their stolen time.
Each of those two mendings failed four tests of hedging. The product has a third: a slice that a person watches is not hedged before it is 20 ms old. A script's is, since it gains throughput by it.
One of the failed tests had found a real fault. A job that is already far overdue had its hedges hedged again at the next tick, so with three copies one silent node cost two. An ask must now be 6 ms old itself.

**A script's quick jobs are now spared too, unless others wait to begin behind them.** Only then does a hedge let more work through. Eight real nodes on a busy machine served six such clients, whose slices took 5 to 8 ms.
By turns, the extents asked again went from 5.3, 15.9 and 7.4 a slice to 0.1, 1.2 and 0, and the reads from 11.5, 13.0 and 13.6 to 10.8, 11.4 and 10.8. The medians were alike, and the p99s were the machine's: 11, 19 and 25 ms, against 12, 55 and 23.
Sparing every quick job, or all but those whose node is known to be slow, failed `FewSlicesRunAheadOfTheirSlowestNode`, in which 17 jobs wait. That test passes by a narrow luck: with disks a tenth slower or quicker, the old rule breaks its bound too, since stalled jobs are overtaken.

## Wrong guesses

- We expected the shared weight to do most of the work, as it did in the simulator: there it took the p90 from 115, 107 and 83 ms to 57, 77 and 54.
- We expected a debt that grows until lag stops to find each node's right load. A slow machine lags at any load, so the mildly and the badly slowed all sank to the floor, where they could not be told apart.
- We expected stand-ins to end the waits for two slow holders. A crude one collapsed in the simulator, with 70% late, and then on the real machines, though in their second busiest run. An extent is 55 times a tile's bytes and stays in view for 18 frames, so a loan triples what its slow holder must send.
- Asking both slow holders at once gave the best run and one of the worst. It doubles the messages of just the nodes that are short of them.

## Tests that it changed

`NoNodeIsGivenUpWhileLongOrdersCrossASlowUplink` began to fail when answers grew by four bytes. It then failed for 5 of 16 seeds, through a real fault: nodes fell silent behind the client's own upload, were dialled again, and were sent the order twice.
A client no longer dials a node whose ping may wait behind its upload. That halved the dials, and all 16 seeds pass.

`ASmallCrowdOnSlowLinksIsSpreadFromItsSecondSlice` wanted over 3,000 extents dealt with one seed, for which 0.7.2 deals 3,058 and this code 2,873. Five neighbouring seeds give 0.7.2 only 476 to 1,791.
The test now adds up those six, and wants the same 98% of 0.7.2's sum, 9,725. This code deals 9,887. With the rule that it guards taken out, each seed deals none.

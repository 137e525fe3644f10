# A fixed deal, and crowds that declare themselves

A crowd of 300 had [30% of its slices late on 240 machines](the-full-size.md), mostly at its start and its jumps. [Stand-ins](stand-ins.md) had not helped.
Now a crowd can say how large it is, an extent's place in the scan gives its caching nodes, and a holder lends it once. [The protocol](../docs/protocol.md#crowds) has the rules.

*Late* is dropped or over 200 ms. Simulated figures are single runs of `crowd_sim --coarseness 2` on [the quiet site](crowds-on-busy-hosts.md#what-the-simulator-lacked), unless they say otherwise.
It now asks by cubes, as the product does. That changed one run of the old design from 37% late to 38%.

## The result

These are the crowd's first 5 s, which have its start and at least one jump. No tuning used seeds 101 to 103. Cells are the crowd's late share in %, and then the other viewers' worst.

| 240 simulated nodes | Before | Undeclared | Declared |
|---|---|---|---|
| 300 on a huge scan | 3.7, 5.4, 7.5; 0.25 | 1.0, 2.1, 1.6; 0.01 | **0, 0, 0; 0** |
| The quarter second after its jump | 47, 12, 27 | 0, 0, 0 | 0, 0, 0 |
| 300, with `--slow-machines 1` and links of 400 MB/s | Not run | Not run | 0.05, 0.14, 0.35; 0 |
| 300 on a magnified CT | 0.3, 0.3, 0.7; 0.01 | 0.03, 0.02, 0.06; 0 | 0, 0, 0; 0 |
| Classes of 100, 90, 70 and 40, of which a fifth come late | Not run | **37, 28, 28; 7.9** | **2.8**, 0.3, 0.8; 0 |

On 32 real local nodes, `benchmarks/crowd.py --viewers 32 --scans 3 --step 0.2 --mbit 60` ran by turns on seeds 11 to 13. The machine's load was about 120. No slice was wrong.

| Late, % | Before | Undeclared | Declared |
|---|---|---|---|
| The crowd's first 5 s | 18, 70, 24 | 1.4, 16, 5.4 | 0, 0.6, 0 |
| Afterwards | 14, 12, 20 | 0, 0, 0.6 | 0, 0, 0.1 |
| The others | 1.6, 9.7, 4.3 | 0.2, 5.9, 0.3 | 0, 0, 0 |

With nodes of 0.7.2, and then with clients of 0.7.2, that crowd at `--step 0.1` had no error and no wrong slice. Its first 5 s were 15% and 23% late.

[Sixty real machines](runs/crowds-on-sixty-machines.md) with a crowd of 75 have one team, and so no relays. There the p90 fell from 53 and 50 ms to 41 and 38, or to 38 and 56 for a declared crowd. Under 1% were late with either design.

**[On 240 real machines](runs/the-whole-archive.md#the-crowd) the simulator was wrong:** a quarter to a half of the slices were late in the second of each jump, whether the crowd declared itself or not. [Slow relays were the main cause](crowds-and-slow-machines.md), and the choice of relays and lenders has changed since.
But on the busier turn, **8% of a declared class's first second was late**, where the old design had none. Its slowest slices waited for the network of a few nodes.

## What each change gains

These are the first 0.75 s of a crowd of 300, on the seeds that we tuned with. Each row has its own base.

| Change | Seeds | Late without, % | With |
|---|---|---|---|
| The crowd declares itself, with the old deal, at coarseness 3 | 1, 2 | 45, 55 | 5, 38 |
| Relays, in the fixed deal | 1, 2 | 27, 64 | 0, 38 |
| Standing connections, with lenders that are fixed too | 2 to 6 | 39, 0.9, 12, 0.3, 0.7 | 25, 0, 0, 0, 0 |
| An undeclared crowd deals all of its slice at the first declines | 1, 3 to 6 | 41, 43, 54, 37, 34 | 23, 16, 51, 9, 11 |

Seed 2's crowd jumps three times in 120 ms.

- **The fixed deal is worse by itself,** since each node then borrows from dozens of holders. It is what makes relays possible: four teams agree on who has an extent.
- **A relay is in its lender's own team.** So a node needs about 64 standing connections in a cluster of any size. For that, the lender must not depend on the plane, and a holder of several cubes lends more than its partners.
- **A lattice is more even than a hash.** Over 250 planes, the fullest of 60 columns had a median of 1.17 times the mean, against 1.50. Its worst plane had 3.3, against 2.0. Lots of single extents were more even still, but no quicker: 9, 0.2, 46, 0.9 and 23% late at coarseness 1, against 2.4, 1.4, 21, 1.0 and 19% for lots of eight.
- **Declines became storms.** A holder's cubes go to most of a team, and a caching node's extents to dozens of holders. Routed as each decline came, a slice took 180 messages and not 100.
- **Scattered viewers kept borrowing,** because they now meet at the same nodes. So three of an ask's four samples must be popular, and not one. A lone client that claims a crowd causes no loan. Each of its slices costs it one more round of asks.

## Copies on disk

The first plan was that each caching node keeps its whole column of a hot scan on its disks, so that a jump moves nothing. We built it in the simulator only, as 303fdd65.
A node fetches at up to 100 MB/s from the crowd's start, and only over idle links. Writing costs nothing there, which flatters it.

| Declared crowd of 300, seeds 101 to 103 | Late | p99 of the first 5 s, ms | p99 after the jump at 3 s |
|---|---|---|---|
| Loans | None | 101, 117, 110 | 143, 143, 144 |
| Copies that are made from the crowd's start | None | 97, 111, 106 | 126, 139, 120 |
| Copies that are already there | None | 49, 45, 45 | 44, 50, 41 |

Finished copies make a jump free, so they are the limit. But loans already leave no slice late, and a crowd that comes first needs them anyway.
Copies would move 120 GB for one scan, where a jump moves 1.5. They would also put a patient's voxels on the disks of every node, which a purge must then reach. So we did not build them into the product.
They are the next step if real machines show late jumps.

## What lost

| Trial | Late, % | Why not |
|---|---|---|
| Holders keep what they have room for, and only the rest goes to two teams (92c32e7c) | 55 and 46, against 5 and 38 | A slice asked 115 nodes, and some links stayed over full |
| A class shares its holders by odds that even their loads (b12b2f43) | 45 and 55, against 44 and 54 | No gain for four classes. They need a deal |
| Two teams of 120 for a class of under 140 (e0ba2407) | 0 and 7, against 0.7 and 1.8 | A weak node has one partner, which then melts. It was better where four nodes share a link: 36 and 7, against 50 and 19 |
| No hedges in a crowd for 100 to 150 ms (f239fceb) | 0 and 38, against 0 and 39 | It gained only when four classes jumped together, and nothing on sixty machines |
| Holders decline from 0.7 of the popularity | 26 against 22, as means, for 80 viewers where nodes share links | That crowd is spread and gathered by turns. At 0.6, it took a third off the start of 300 |
| At least 12 extents for each node, and so more teams | 10 against 0.2, on local nodes | Most teams had one or two viewers, and borrowed nothing |

We wrongly guessed that clients' disagreements over the old deal tripled its loans. The run that suggested it was seed 2, and both deals borrow about as much.

## What is left

- **A crowd that does not declare itself** still starts late, and several such classes of 40 to 100 are never spread.
- **Jumps that come within a frame or two of each other** are late, and so are four classes that jump at the same moment: 9 to 15% of their first second or so. That is why the benchmark's classes jump in turn.
- **On the busy site,** 6 to 29% of a declared crowd's first 0.75 s were late.
- **A slow caching node is not hedged** while it answers pings. Its column has the same extents, so a hedge there would be one message.
- A declared class of 40 is not dealt. Where four nodes share a link, dealing it made 11 to 47% late, against none.

# A crowd on busy hosts

The deal described here has been replaced by [a fixed one](a-fixed-deal.md).

## The problem

[Borrowing](hot-scans.md), as 0.5.0 had it, failed twice on separate machines.

- On [240 nodes](the-full-size.md#the-fourth-run), a crowd of 300 had 78% of its slices dropped, and never settled.
- On 128 nodes, a crowd of 40 had a median of 30 ms with 0.4.1, which cannot borrow. With 0.5.0 it had 210 ms, and 32% were dropped.

## What the simulator lacked

Its links charged only for bytes. A [probe](separate-machines.md) had carried under half as much in replies of 5 KB as in replies of 19 KB, so a message costs about as much as 15 KB.
With pauses alone, the simulated crowd still settled within a second. With that cost too, it failed as the real one had. We chose the settings to resemble the real runs, so the match supports the cause and does not prove it.

| Site | Options of `crowd_sim` |
|---|---|
| Ideal | None |
| Quiet | `--stolen 0.02 --pause-ms 8 --message-us 60 --viewer-link 330e6 --caller-us 45` |
| Busy, with a calm median of 90 ms | `--stolen 0.08 --pause-ms 12 --message-us 60 --viewer-link 160e6 --caller-us 95` |
| Small crowd | `--nodes 128 --viewers 54 --threads 1 --tunnel 4 --link 330e6 --stolen 0.05 --message-us 60 --viewer-link 300e6 --caller-us 50` |

## The causes

1. **A spread slice asked all 240 nodes.** Its messages made it about half as costly again as a calm slice, and those machines had under a third to spare.
2. **Noise counted as strain.** After one wait of 40 ms, a crowd of about twenty was spread. For 40 viewers, a plane's loans weigh as much as two or three frames of their tiles.
3. **A large crowd was noticed late.** We estimate that two thirds of its first frame had queued at the holders, ahead of the loans.
4. **Clients' deals differed,** since each followed its own weights of the nodes. Every difference is another loan.

## The design

A slice is dealt to a team of at most 64 nodes. Holders in the team keep their own extents, but those that lend most cut less. The deal depends only on the slice's extents, and a weak node's part then moves to fixed substitutes.
A version with many holders is spread only if its loans pay within about a frame, in every team. A version on few nodes, such as a CT, is spread as readily as before.

These are single runs of 8 s, with `--coarseness 3 --calm-quarters 2` and seeds that no tuning used. Cells are the median in ms, and the share of slices that were dropped or took over 200 ms. They precede [the higher bar](#a-crowd-of-middle-size). The new code also has a pacer that tells pauses from queues.

| Site, seed | Code | Crowd's first 5 s | Afterwards | The others | Nodes a slice | CPU ms |
|---|---|---|---|---|---|---|
| Busy, 21 | 0.5.0 | 323; 76% | 299; 75% | 118; 22% | 186 | 40.1 |
| | Teams of 120 | 169; 28% | 151; 14% | 115; 7.0% | 109 | 35.2 |
| | **Teams of 60** | 95; 15% | 72; 11% | 81; 1.8% | 66 | 32.8 |
| Quiet, 22 | 0.5.0 | 188; 47% | 156; 34% | 91; 18% | 192 | 39.8 |
| | Teams of 120 | 80; 3.0% | 31; 0% | 37; 0% | 109 | 33.9 |
| | **Teams of 60** | 26; 7.9% | 22; 1.1% | 26; 0.3% | 63 | 31.5 |
| Ideal, 23 | 0.5.0 | 19; 0% | 19; 0% | 14; 0% | 192 | 37.5 |
| | Teams of 120 | 15; 0% | 15; 2.5% | 14; 0% | 106 | 33.2 |
| | **Teams of 60** | 14; 0% | 14; 4.5% | 14; 0% | 62 | 31.3 |
| Quiet CT, 25 | 0.5.0 | 33; 12% | 46; 14% | 29; 2.9% | 103 | 33.0 |
| | **Teams of 60** | 21; 0.3% | 20; 0% | 22; 0% | 57 | 30.4 |
| Ideal CT, 24 | 0.5.0 | 15; 1.8% | 15; 0% | 14; 0% | 103 | 32.6 |
| | **Teams of 60** | 13; 0% | 13; 0% | 14; 0% | 56 | 30.2 |

**This is a trade.** Four teams borrow three times as much as one. Where messages are free, the three p99s rose from 75, 101 and 40 ms to 150, 333 and 84. Teams of 120 also have the better tail on the quiet site.
We kept 60 because a settled crowd then costs no more than calm viewers do. Its lateness passes after each jump, while a team that is too large for its network never recovers.

The small crowd had 31% late with 0.5.0, and none without spreading. It now borrows nothing in five seeds, and at most 0.1% is late.

On 32 real TLS nodes with links of 100 Mbit/s and 32 viewers, `benchmarks/crowd.py` ran each once, before lenders were spared. The machine's load was about 150. No slice was wrong.

| Late or dropped: the crowd's first 5 s; the others | 0.5.0 | New |
|---|---|---|
| Magnified | 10.6%; 6.2% | 5.1%; 0.8% |
| A voxel a pixel | 2.3%; 1.0% | None |

## A crowd of middle size

At first the bar for spreading took little account of teams, and fell once a slice had waited 200 ms. That code ran by turns with 0.4.1 on 256 nodes of 64 machines.

| Crowd | 0.4.1 | With teams of 64 |
|---|---|---|
| 80, magnified | p99 3,623 ms | 199 ms |
| 80, a voxel a pixel | Median 75 ms; 2% late | 35 to 45 ms between jumps, but **21% late** |
| 120, a voxel a pixel | 141 ms; 28% late | 65 ms between jumps; 30% late |

The loss was at the jumps. Each team had only 20 or 30 viewers, so its loans weighed as much as several frames. Now a loan must pay several times in half a second in each team, however late slices are.
These are the late shares in the simulator, with the small crowd's options and 256 nodes, and in the first 1.5 s of the crowd of 300. The switches are in c66d2fb.

| Rule | 80 | 120 | 300, quiet | 300, busy |
|---|---|---|---|---|
| As at first | 28% | 31% | 2.1% | 20% |
| **Five times** | Not spread, in two other seeds | Not run | 2.5% | 23% |
| Eight times | 11%; not spread | 51%; not spread | 10% | 42% |
| Never | 11% | 51% | Not run | Not run |
| Two teams, with loads of up to 1.6 times the mean | 21% | 38% | Not run | Not run |
| One team, with up to twice the mean | 11% | 60% | Not run | Not run |

So on 256 nodes, a crowd of under about 160 on a huge scan is left to steering, as it was in 0.4.1.

With that rule, the crowd of 300 has these p99s in ms, or these late shares where over 1% were dropped.

| Site, seed | First 5 s | Afterwards | The others |
|---|---|---|---|
| Ideal, 43; 23 | 171; 167 | 159; 305 | 74; 84 |
| Ideal CT, 44 | 121 | 21 | 38 |
| Quiet, 42 | 8.8% | 159 | 172 |
| Busy, 41 | 9.8% | 13% | 231 |

## What each change gains

These are short runs of seed 1. Each row has its own base, so only its two figures compare.

| Change | Site | Late without | With |
|---|---|---|---|
| Teams of 60 in place of one, a second after the start | Busy, with slower viewers | 62 to 70% | 1% |
| Loans must pay within a frame | Small crowd | 9.8% | 0% |
| A deal ignores weights | Busy | 33% | 26% |
| A reply waits 100 ms for its loans, and not 3 | Busy | 35% | 33% |
| Popularity samples four extents of an ask, and not one | Quiet | 53% | 47% |
| It also counts over 20 ms | Quiet | 47% | 26% |
| The busiest lenders cut less | Quiet | 14% | 7% |
| A caching node borrows on less evidence | Quiet | 14% | 7% |
| Not kept: no hedges of loans or dealt asks for 100 ms | Quiet | 14% | 19% |
| For comparison: nearly free handshakes | Quiet | 26% | 28% |

Less evidence is kept only for the slice that holders have just declined. With half the threshold for all slices, a crowd that had scattered went on borrowing.
Moving lots off a node below half of its share costs something under noise: 31% were late, against 26% with no such moves and 35% with moves at any loss of share. We kept it so that one weak node cannot hold up its team.
The trials, with their switches, are 62e6d6a and b83eae1.

## Wrong guesses

- We thought that calm slices asked 90 nodes because they borrowed, and a run at coarseness 4 agreed. Coarse extents are shared by more planes, though. At coarseness 1 nothing was borrowed, and steering and hedging alone asked 83 nodes.
- We first took one wait of 120 ms as proof that steering had failed. A jump causes that, and two seeds of three then spread the small crowd.

## What is left

- **A large crowd's start and jumps are late for a quarter to half a second,** and slow the other viewers. The busiest lender's link then has over 100 ms of loans to send. Teams could borrow from one another, so that holders lend once.
- A crowd waits for the slowest first connection between two nodes. With `--first-contact-ms 500`, 90% of its first 1.5 s were late. The test machines can delay such packets, which may have added to the failure on 240.
- The size of a team could follow the measured cost of a message.
- We did not time the deal on the client, or the three further samples on the node.

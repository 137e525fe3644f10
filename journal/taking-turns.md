# Taking turns

## The problem

[The pacer](admission.md) shares out full processors and links by giving everyone fewer slices. That fails on disks: a moving viewer needs the same extents however few slices it takes.
At twice what the simulated disks serve, a fifth of their capacity was on time, and some viewers got nothing.

## The design

[The protocol](../docs/protocol.md#past-capacity) has the rules, and `src/flow/strain.cpp` the figures.

| Question | Chosen | Passed over, and why |
|---|---|---|
| Who sets the cut-off? | Viewers vote, and nodes keep the mean | The controller, not built: it would need every node's load four times a second, and sees no shared link. Each node for itself, not built: a slice needs 70 nodes, so the worst would rule |
| What is the signal? | How long a late slice queued at the 95th percentile of its nodes | The upper quartile: past capacity the queue gathers at a few nodes, so the strain stayed under 150 at three times the load |
| How does a vote travel? | A notice, at a steady pace | With the asks: see below |
| How coarse? | A quarter a side, which is about 7% of the work | Half, not tried: at three times the load those pictures alone would take over half of the cluster |
| Who coarsens? | The client library, or the page itself | The gateway for the page: its channels and overlays are separate requests, and a turn could end between them |

A viewer that does not opt in neither votes nor loses a turn. So it is served before those that do, and enough of them can still overload the disks.

## What each step gained

The simulated site of `tests/flow/queue_site.h` has disks and caches for 75 viewers, or 1,125 slices a second. Fifty grew to 150, on seed 1. Figures are exact and timely slices a second, from 2 s into a surge of 10 to 14 s.

| | Exact | The worst viewer's requests that got a picture on time |
|---|---|---|
| Votes go with asks, by the upper quartile | 200 | 11% |
| By the 95th percentile | 428 | 34% |
| [Less work moves](moving-work-past-capacity.md), and the site's coarse pictures lie on other nodes | 593 to 705, by the gains | 30 to 72% |
| Votes are notices | 572 to 674 | 31 to 77% |
| The strain falls only as fast as the disks have room, and a round is 40 s for 30 | 766 | 79% |
| **And a node drops the reads of a cancelled ask** | 938 | 81% |
| That, but a rise ignores those since the slice began | 839 | 80% |

**Votes with asks failed only on real nodes.** There the median slice reads nothing and takes 4 ms, while a stuck viewer sends no asks. So the content outvoted the suffering, and a surge of three times the load got no coarse picture at all.
Weighing a slice by its length brought them after 5 s, since a viewer still spoke only when its slice ended.

**One pace of falling cannot suit both a surge and its end.** A viewer who is let back reads a whole slice. With a fall quick enough to end in 2 s, the real strain swung by 800 every 3 s, and half of capacity was exact.
With a slow one it crept up to 90%, and would have needed half a minute to end. Waits give no warning, but the disks' busy time does.

## Seeds that we did not tune on

Seeds 201 to 203, from half of capacity, scored from 2 s into a surge of 12 s on disks and of 7 s otherwise. The target was 80% of capacity, and all normal 2 s after.

| Limit | Exact and on time, % of capacity | The worst viewer's timely pictures, % | Coarse in the third second after, % |
|---|---|---|---|
| Threads, three times | 99, 96, 96 | 44, 44, 41 | 0 |
| Nodes' links, three times | 91, 91, 91 | 29, 28, 31 | 0 |
| Disks, twice | 83, 68, 68 | 76, 77, 79 | 13, 0, 0 |
| Disks, three times | 70, 70, 57 | 78, 74, 78 | 5, 12, 3 |

On threads and links the pacer still does most of the work for the first 5 s. Simulated calm peaks got no coarse picture, also with paused hosts, a tenth of the nodes slow, one hot and one dead. A dead rack was not tried.

## On real nodes

Twelve TLS nodes had 24 modelled disks of 13 MB/s, caches of 64 MB and one scan of 4 GB. They shared six cores with viewers of 640 × 512, on a very busy machine.
Twenty viewers had 298 slices a second on time of 303, and 25 had 346 of 376, so we take 300 as capacity. Twelve viewers grew to 70, who asked for 1,057, and were scored from 2 to 14 s.

| | Exact and on time | Coarse and on time | The worst viewer's timely pictures, % |
|---|---|---|---|
| 0.7.2, once | 0 | | 0 |
| Clients from before this work | 0, 3 | | 0, 0 |
| Turns, on nodes that keep a cancelled ask's reads | 140, 136 | Not counted, 707 | Not counted, 49 |
| **Turns** | 169, 204, 181 | 765, 746, 728 | 63, 70, 59 |

One run's pixels were checked, coarse ones too, and one more through a gateway. None was wrong. Half of the viewers had no turn in those 12 s, since a round is 40.

**Both targets are missed on disks.** Exact slices were 56 to 68% of capacity, and pictures were still coarse in the third second after the surge. With empty caches, 20 viewers had coarse pictures for their first 5 s, and none after.
The strain overshoots while a surge's first slices are read, and then swings. Two things are untried: telling the strain in a pong, so that a newcomer's first picture is coarse, and counting the voters, so that it falls as soon as they leave.

The benchmark's viewers do not ask for an exact slice when they rest, as the browser does. Each such slice costs as much as a jump, so browsers will have less left for their turns.

## Other gains, which were not taken

The trial's commit is "Trial: gains of the strain from the environment". The simulated site ran seeds 1 to 3 at twice and three times its capacity, and rows with four runs lack seed 3. Runs of one row differ by up to 20 points.

| Change | Exact and on time, % of capacity: mean; range | Runs with a picture not exact in the third second after |
|---|---|---|
| None | 75; 67 to 84 | 4 of 6 |
| A rise is a quarter as large unless the disks are nearly saturated | 70; 64 to 77 | 3 of 4 |
| That, and a small rise whenever they are over 62% busy | 71; 63 to 81 | 1 of 4 |
| The first, with the strain capped at 2,000 | 75; 71 to 80 | 1 of 4 |
| A fall 1.5 times as quick, which stops at 58% busy, by a mean over 150 ms | 77; 66 to 86 | 0 of 6 |
| That, 2.5 times as quick | 75; 61 to 85 | 0 of 6 |
| Twice as quick, and a rise 1.5 times as quick | 80; 75 to 86 | 1 of 6 |
| That, but a rise twice as quick | 76; 68 to 84 | 1 of 6 |
| The row with 80, but the fall stops at 65%, as it does now | 71; 63 to 77 | 0 of 6 |

We tried 17 settings on those seeds, so the best is flattered. It then ran on the real site above, on two new traces, while the machine's load was 50 to 190. Only the first run's pixels were checked.

| | Exact and on time, a second | Not exact in the third second after, % |
|---|---|---|
| As it is | 170, 240, 148, 184 | 67, 18, 65, 72 |
| A fall twice as quick, by a mean over 150 ms | 115, 164, 240 | 0, 30, 31 |
| The best of the simulation | 165, 165, 187 | 3, 5, 38 |

A quicker fall ends a surge sooner, but gave no more exact slices on real nodes, and perhaps fewer. The quicker rise also made up to 2.6 times the coarse pictures at a cold start. No setting met either target there, so the gains stay as they were.

**What stands in the way is the first overshoot, and a cliff.** In a simulated surge of three times capacity, the newcomers' first slices are 1.6 s of work for all disks, and they are asked for before any vote can count.
The strain rises for as long as that backlog makes slices late, to 2,400 where 1,500 would do. The disks then stand 40% busy for 2 s, since each viewer who is let back costs what 1.2 s of its moving would. That alone loses about 15 of the 100 points of a 10 s span.
Later, the disks' busy time stays near 50% as the strain falls from 1,600 to 1,300, and then jumps to 93% within a second. We think that the caches begin to thrash there. So that signal warns too late, and the strain overshoots again.
No gain can mend either. Newcomers would have to start with coarse pictures, and nodes would have to tell how full of extents in view their caches are. Neither was built.

# Running at full size

We ran it three times. The second run's figures are in [the past runs](runs/240-machines.md).

## The first run

At 2a4d70e, 400 viewers had a p99 of 16 to 30 s. The 126 that connected in another replay had a median of 31 ms and a p99 of 120, at
59 to 61 ms of CPU a slice.

We asked for 240 storage machines of 4 cores and 134 client machines of 3, which is three viewers each. Of those, 44
did not start. We kept 240 for storage by taking 29 client machines, which left 91 for 400 viewers. The machines could be
held for under 20 minutes, of which loading took four.

### What it showed

| Seen | Cause | Outcome |
|---|---|---|
| One of 32 ingests failed at once, with an address that "has no port" | Its roster and its layout came from different nodes, seconds after 240 had joined | Fixed |
| 274 of 400 clients failed to open scans in the same second. Spread over 18 s, all did | Each hedged open made another node shake hands with etcd | Fixed as far as one machine can show; see [a-rush-of-opens.md](a-rush-of-opens.md) |
| With viewers on storage machines too, every viewer waited a second or more, though the median machine was 70% busy | A few saturated nodes gated all slices | [sparing-a-weak-node.md](sparing-a-weak-node.md) |
| At 126 viewers, p99 was four times the median in every single second | Probably two stalled connections at once | [partners.md](partners.md) |
| With 4 or 5 viewers on a 3-core machine, most such machines fell behind | Each slice is 240 requests and 240 replies through a tunnel on the same cores | More client machines |

None of the first four had shown on 24 machines or on 240 processes of one machine.

### Wrong guesses

- We expected the storage machines to be the limit, at 6,000 requests a second each. A slice cost them 39 ms, against 31
  to 34 ms on 23 machines and 55 to 80 ms as 240 processes on one. So most of that local figure was the crowding of one machine.
- We sized client machines by their cores. They stopped gaining at about 80% busy, when the host began to take time from them.
- We thought that spare cores on the storage machines could hold the other viewers. On average they could. The slowest
  could not, and a slice waits for all of them.
- We slowed the disks to 150 MB/s to make them 20% busy. They were 3% busy: 400 viewers share most of what they look at.
  About 20 MB/s would be right.

### What was lost

The last four replays were 182 viewers with a slow disk, a hot scan, a freeze, a kill, a return and stalled viewers; 273
viewers; 400 viewers at 1280 × 1024; and 182 viewers with a re-ingest and a repair. They ran, and **we released the machines
before checking that the viewers' histories had been copied off them.** They had not. Only the scanner's history and
the nodes' CPU counters survive, so we claim nothing about waits or exactness in those runs.

## The second run

At 1fc1844, with [sides and partners](partners.md) and the fixes above. Machines were added in lots of under 90, and all 445 came. The 60 GB scan
was loaded while the cluster was still small and cheap, and the controller spread it. Each replay was copied off and read before the next ended.

| Seen | What we make of it |
|---|---|
| All 400 clients connected and opened their scans, in each of six replays, and no slice failed | The rush of opens is mended |
| No storage machine gated the viewers, even at 89% busy | [Sparing a weak node](sparing-a-weak-node.md) holds, though no node was as weak as in the first run |
| A client machine holds two viewers and not three. The probe's median was 162 MB/s, where 24 machines had given 577 to 608 | The tunnels slow down as peers multiply |
| The bare probe, flat out, carries only 30% more than the viewers need. Its median round is then 51 ms, and our median slice 47 | Most of the median is the network's: it was 20 ms on 24 machines |
| 23% of slices are still hedged, and take 27 ms longer | The median storage machine loses 4% of its time to its host and the worst 19%, so among 120 some node is often paused |
| One to four client machines of 200 fall seconds behind, mostly the same ones | Each is 0.5% of the slices, so two of them set the p99. An open loop never forgives a backlog; the browser viewer drops stale requests |

### Wrong guesses

- We sized the clients at 52 ms of CPU a slice with tunnels, and gave 68 machines three viewers. That wasted a replay, and adding 38 machines
  disturbed another.
- We expected sides to make a slice cheaper on the nodes. It cost 50 ms, against 37 to 39 in the first run. That run delivered fewer slices, with
  a third as many disk reads, on other hosts, so we cannot tell which of those it is. Slices with a quarter of the pixels cost 42 ms, so most of it
  is not cutting.
- We took the first run's stalls for lost packets. At most about 1 packet in 3,000 was resent on nine machines in ten. Stolen time fits better.
- We allowed 60 s for a re-ingest that had taken 31 s. Beside 400 viewers and other arrivals it took 71, and its commit missed the trace.
- A rehearsal on three machines was meant only to try the scripts. It found slices failing as `overloaded`, because a node counted extents that it had
  already cut against the client's limit.

## The third run

At 6419910, with [cubes](cubes.md) and [the one runtime](one-runtime.md): 240 storage machines of 4 cores in 12 racks, 200 client machines of 3 cores, and one that made the ingests. The scenario was
`full --seed 9851 --disk-mb-per-s 50`, with TLS. The client had one trial switch compiled in, which was off except in the row that says so. The first 10 s of each run are left out. All 1.6 million slices were checked, and none was wrong or failed.

| Run | p50, p99, p99.9 and longest, ms | Over 200 ms | Without starved clients | CPU ms a slice |
|---|---|---|---|---|
| First | 26, 74, 236, 1,756 | 148 of 120,032 | 1 starved: 26, 70, 113, 179 | 45.7 |
| `--habits explorer` | 25, 68, 110, 340 | 11 of 118,603 | None starved | 46.1 |
| The first trace again | 25, 65, 113, 364 | 25 of 120,032 | None starved | 45.7 |
| The same with an earlier hedge | 26, 68, 119, 312 | 24 of 120,032 | 2 starved: 26, 64, 106, 221 | 46.1 |

A slice had 4.9 million pixels inside, 8,000 extents on 72 nodes, and 30 to 34 disk reads. Scans arrived at 93 MB/s. The disks were 8% busy, where the scenario asks for about 20%. The median storage machine was 46% busy.

| The 5 s after | p99 | Longest | Over 200 ms, of about 27,000 |
|---|---|---|---|
| 40 viewers stall or slow down for 4 s | 94 | 337 | 4 |
| A disk at 20% | 85 | 290 | 12 |
| 300 viewers on one scan, scattered | 103 | 240 | 5 |
| **300 viewers on one plane** | **2,314** | 3,688 | 9,428 |
| A freeze; its end | 85; 70 | 428; 180 | 18; 0 |
| A kill; a cold return | 70; 68 | 380; 386 | 24; 5 |
| A re-ingest's start; its commit | 74; 87 | 182; 460 | 0; 45 |
| A death for good, during that re-ingest | 83 | 425 | 37 |

The others' p99 was 71 before the stall, 64 during it, and 108 in the 2 s after it, while 40 backlogs drained. Two copies were back 61 s after the death, of which 30 s are the wait before a node counts as lost.
The copying thus began 30 s after the last row's window, and no second from then on had a p99 over 114 ms.

When all 400 viewers start at once with cold caches, the p99 is 2 to 3 s for three seconds, and under 200 ms by the seventh. They then read about 110 GB from disks that give 96 GB/s in all.
On `quarter`, whose machines have five times the disk bandwidth, no second is over 215 ms.

### The crowd

The crowd's slices took a median of 125 ms once it had settled, on 147 nodes. A viewer has three slices in flight, so one whose slices take over 200 ms falls behind, and about a tenth did. The cluster as a whole only just kept up.
The same crowd, scaled down, has a p99 of 142 ms on `quarter`.

Our reading, which we did not prove, is that the hottest machines' tunnels were full. A second copy stays within its cell, so the cell that holds most of the plane cannot pass work on. On `quarter` a machine's tunnel is shared by four nodes
of different cells, which evens that out. A full link does not show in a node's load, so only the rule of lag steers, and that allows three times the mean wait: about the 125 ms that we saw.

We tried to reproduce it on 240 machines of one core with 100 viewers, their links capped at 500 and then 900 Mbit/s. **That failed as a model:** the cluster fell 20 s behind before the crowd began, at either cap, and with every
margin that we tried. We do not know whether the cap or the single core did that, and should have run it uncapped first. It does show that steering copes badly when many storage machines are saturated by something other than our own threads.

`quarter --variant crowd --viewers 134` is a milder model of it. We tried smaller margins there, one turn each, and all were worse. The last row also cost 3% more CPU with no crowd. We kept the margins, so **the crowd is not mended**.

| A node loses weight at this many times the mean wait; or this much above the mean load | p99 in the crowd's first 5 s |
|---|---|
| 3; 0.2, as it is | 313 |
| 2; 0.2 | 784 |
| 3; 0.1 | 520 |
| 2; 0.1 | 438 |

So it is not steering that is too timid. What we would try next is to give a crowd more room or less work: cached copies of hot cubes outside their cell, or cutting its planes together.

### An earlier hedge

On `quarter` our p99.9 is about 105 ms and the skeleton's 67. Nearly all of the slowest slices had one ask hedged, at 90 to 100 ms. The patience before a hedge grows with the time that the job's other asks took, so one late ask delays the hedge of the next.
Pacing it by the time at which half of the job was in gave a p99.9 of 78 against 133 on 64 nodes, in one noisy turn each, and nothing beyond the noise at full size. It also let five slices run ahead of a slow node in the simulation, where three are allowed.
A quarter of that time, in place of a half, hedged in a cluster that was busy everywhere. We kept neither.

## The fourth run

**The question, written before the run.** Admission and borrowed extents were built on the simulator and on one machine, where a hot node takes its neighbours' cores and no link is full.
`quarter` showed only a seventh of the crowd's delay. Do they hold on 240 machines: in both crowds, at a cold start, beside a bulk reader, and through a rack's loss and repair? And does admission drop slices at the calm peak, where hosts pause nodes at random?
Nine machines first rehearse each step.

A second question needs about 30 machines, since one has neither the disks nor eight links: do eight clients load one dense scan of 200 GB six times as fast as one, and is it whole if one is killed midway?

**The answer to the first is no.** The second was not run. This is 0.5.0 (cd68cf0) in the third run's arrangement, with `full --seed 40913 --disk-mb-per-s 50` and TLS.
**Every run is void**, since over 8% of the 200 client machines were starved. No earlier release ran by turns, so we cannot divide the loss between hosts and code.
None of 1.27 million delivered slices was wrong. Drops make every p99 infinite, also without the starved machines.

| Run | Starved | Median, ms; without the starved | Dropped or failed | Those, or over 200 ms |
|---|---|---|---|---|
| Calm | 65 | 88; 83 | 4.4% | 7,582 of 108,026 |
| Calm, `--habits explorer` | 48 | 74; 69 | 3.0% | 5,006 of 107,026 |
| The first trace again | 56 | 86; 82 | 3.8% | 6,286 of 108,026 |
| Cold start on 400 MB/s disks, from 2 s | 61 | 110; 106 | 14% | 14,324 of 60,301 |
| A scattered crowd's first 5 s | 40 | 112; 110 | 9.1% | 3,973 of 22,561 |
| Those of a crowd on one plane | 40 | Dropped | **78%** | 22,485 of 23,297 |
| 5 s from a slow disk | 60 | 89; 85 | 5.4% | 2,592 of 27,054 |
| 5 s from a bulk reader's start | 60 | 85; 81 | 4.9% | 1,967 of 27,055 |
| 5 s beside stalled viewers | 60 | 78; 73 | 4.4% | 1,656 of 27,026 |
| A rack's loss and repair | 58 | 170; 177 | 23% | 163,701 of 390,521 |

- A calm slice asked 90 to 93 nodes, where the third run's asked 72, and took 55 to 57 ms of CPU against 46. Borrowing without a crowd is the first suspect.
- The crowd never settled: over half of all slices were still dropped after 12 s. Six were called `unavailable` with every node up.
- The rack was repaired 82 s after its loss. From 5 to 25 s into the copying, delivered slices had a p99 of 10 to 17 s, against 0.4 to 0.6 s just before it. In that run 3,834 requests broke the promise on failing; those we read took over 2 s to be dropped.
- The bench did not see that kill, since it watched node 100, and ids follow the order of joining. `status` showed the 20 nodes lost.

None of these has a traced cause yet.

## Next time

- Play one short calm trace and read the stolen time before the rest. We played all seven unseen, for 437 core-hours.
- Bring the last release, and run it by turns.
- Give each client machine two viewers, and have spares to replace those that the probe shows to be slow.
- Run the probe first. It takes 5 s.
- Send a datagram over each link every 15 s, if idle links are slow to wake.
- Run the re-ingest last, in a trace of 110 s: a later scenario does not know the new version's seed, and cannot check its slices.
- Clients may all be added in one lot. Clear each run's files from the machines once they are copied off.
- A trial rig needs one run with no fault and no cap before anything is compared on it.

## Hosts or code?

**The question, written before the run.** On one machine 0.5.0 drops nothing at the calm peak, and matches 0.4.1. Does it lose to 0.4.1 on separate machines whose hosts are the same, and does a calm slice there ask more nodes?
One machine has no tunnels and no host that pauses one node alone. Half of `quarter` is the smallest cluster in which a slice leaves most nodes unasked: 128 nodes on 32 machines, with 54 viewers.

**The calm drops were the hosts', and the crowd's were ours.** Both releases had a cluster on the same machines, and played `quarter --seed 61207 --nodes 128 --viewers 54 --scans-gb 60 --largest-gb 0` by turns, with TLS.
It took 39 core-hours with its rehearsal. One to six of the 27 client machines were starved, so all runs but one are void, and the table leaves those machines out. One machine missed the start of two runs of 0.5.0. No slice was wrong.

| Without starved clients | 0.4.1 | 0.5.0 |
|---|---|---|
| Calm, two runs: median, ms | 33, 35 | 31, 36 |
| Slices dropped or over 200 ms, of about 14,000 | 0, 1 | 1, 1 |
| Nodes asked; CPU a slice, ms | 70, 71; 49, 47 | 70, 72; 49, 49 |
| 40 viewers on one plane, first 5 s: median and p99, ms | 30, 97 | **211, and 32% dropped** |
| Nodes asked and CPU, over that run | 72; 47 | 102; 64 |

A starved client of 0.4.1 fell up to 22 s behind, where one of 0.5.0 dropped slices, as it should.
The holders could have served this crowd, and borrowing made it far worse. The simulator and the capped rig had only tried crowds that the holders could not serve.
When 12 nodes of 0.5.0 were killed, 3 to 7% of slices were dropped before any copying, and 44% in its first 5 s. No delivered slice took over 1.1 s, so the waits of 10 s at full size did not recur.

## Do the fixes hold?

**The question, written before the run.** The simulator says that the new rule for borrowing leaves a mild crowd alone, and helps from about 100 viewers on. It was wrong about 0.5.0 until real machines corrected it.
Is the new code at least as good as 0.4.1 with crowds of 80 and 120, and does a rack's repair now spare the viewers? `quarter` is the smallest cluster that takes 160 viewers.

**Not yet.** At e2e4ed1f the magnified crowd was 18 times quicker than with 0.4.1, but a crowd of 80 on a huge scan still borrowed, and lost up to 40% of its slices in the second of each jump.
So a second visit asks, before it is run: does a higher bar for huge scans end that loss and keep the gain? And is a rack's repair worse than with 0.4.1?

Each cell is the share of slices over 200 ms, dropped or failed, without starved clients, in one run. The second visit's code was 1dfcc0bc with c66d2fb2's switch at the bar that we then kept. Its hosts were much busier, so compare within a visit.
Every run is void: 13 to 39 of 80 client machines were starved. One or two machines missed the start of two runs, and all missed that of 0.4.1's first calm run. No slice was wrong. The visits took 114 and 102 core-hours.

| | First visit: 0.4.1 | e2e4ed1f | Second visit: 0.4.1 | The higher bar |
|---|---|---|---|---|
| 107 viewers, the 5 s before the crowd | 0.05% | 0.02% | 3.2% | 1.3% |
| 160 viewers, likewise | 0 | 1.8% | 24% | 5.7% |
| A crowd of 80 | 1.9% | **21%** | 3.5% | 2.8% |
| A crowd of 120 | 28% | 29% | 64% | 25% |
| A magnified crowd of 80, first 5 s | 64% | 0.8% | Not run | 8.5%, and 16% in the next 5 |
| A rack's loss and repair | Not run | 29% | 77% | 18% |

- The higher bar ended the loss: the crowd of 80 cost 51 ms of CPU a slice in both releases, where borrowing had cost 60.
- We cannot say how much of the magnified crowd's worse second figure is the hosts'.
- The rack was repaired within 31 s, but 86% of slices were late or dropped in the 5 s when copying began. Each node copies little there, so we suspect cold caches after the layouts change. That is not traced.
- With 0.4.1, nine slices in ten failed as `unavailable` from 8 s after the kill, and `status` counted further nodes' copies as missing. We did not find out why.
- We did not go to full size again. With so many starved machines, that run would have been void too.

## One scan from eight machines

This answers the fourth run's second question, at e2e4ed1f, with 24 storage machines and 8 loaders of 4 cores, for 12 core-hours. The scan was a noisy phantom of 2500 × 2500 × 16000, or 200 GB.
One machine loaded an eighth of that at 676 MB/s. Eight loaded it all in 48.4 s, or 6.1 times as fast. Our kill came just too late for that run, so we loaded it again and killed one share after 22 s.
Its rerun sent 20.5 of 24.8 GB, and the commit came after 72 s. Both loads had one digest, and 56 slices of the second, from seven levels, equalled the formula.

## The manual's figures until 0.7.2

`quarter --seed 88431 --scans-gb 60 --largest-gb 0` put 256 nodes on 64 machines, and the viewers on 80 more, with TLS. A late commit of 0.6.0 and 0.4.1 each played once. No slice was wrong.

A client machine is *starved* if its host took over 15% of its time, and the table leaves those out. A fifth to a half were, so **these runs are void** by the benchmark's rule, and show only how the releases compare on busy hosts.
Each cell is the share of slices that took over 200 ms, were dropped or failed. The target is under 1%.

| Load | 0.4.1 | 0.6.0 |
|---|---|---|
| 107 viewers, in two calm stretches of 5 s | 3.2%, 0.2% | 1.3%, 2.1% |
| 160 viewers, in one | 24% | 5.7% |
| 80 of 107 on one plane, jumping together | 3.5% | 2.8% |
| 120 of 160 likewise | 64% | 25% |
| 80 of 107 on a magnified plane, first 5 s | 64%, on quieter hosts | 8.5% |
| 107 viewers through a rack's loss and repair | 77%, mostly `unavailable` | 18%, none `unavailable`; 86% in the worst 5 s |

**No release since 0.5.0 has run at full size.** There, 0.5.0 [missed every target](the-full-size.md#the-fourth-run), in runs that were also void. The last valid runs are of code close to 0.3.0:
`full --disk-mb-per-s 50` with TLS, on 240 storage machines of 4 cores and 200 client machines, with 410 GB of scans and more arriving at 93 MB/s. None of 1.6 million slices was wrong or failed.

| 400 viewers, three runs | Median run | Worst run | Worst, with starved machines |
|---|---|---|---|
| Median wait, ms | 25 | 26 | 26 |
| p99; the target is 60 | 68 | 70 | 74 |
| p99.9; the target is 100 | 113 | 113 | 236 |
| Longest wait | 340 | 364 | 1,756 |
| Slices over 200 ms, of 120,000 | 11 | 25 | 148 |
| CPU for a slice, ms | 45.7 | 46.1 | 46.1 |

In the 5 s after a slow disk, a re-ingest, or a node's freeze, death or return, the p99 was 68 to 87 ms. Beside 40 stalled viewers it was 64. With 300 viewers on one plane it was 2,314.

![The p50, p99 and longest wait in each half second of those runs, through a cold start and faults](../docs/images/latency.svg)

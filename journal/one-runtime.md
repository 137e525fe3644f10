# One runtime for the data path

## The problem

At 6b7107a the gather runtime had seven ways to move a read, five modes that excused a node's silence and 31 named durations. Each had been added for one fault.
It still refused up to 26% of slices on a healthy but lossy link, and it knew what a slice was. On 256 nodes a skeleton with three plain rules had half of its p99.

## What replaced it

| Was | Is | Why |
|---|---|---|
| `Order` with a plane in it, and tests of its leaf | An operation's name and opaque parameters | `wire` and `flow` know no operation. The simulation runs one that only it knows |
| Tokens in lanes, with twins that had to find each other | Asks that the node always ends | An answer names its ask. Credit stays out until the node has ended it, so cancelled work no longer needs a mode of its own |
| Hedge, silence, the 1 s stall | One hedge, with three triggers and one budget | All three ask the other holder and take the first answer |
| `Relief`, warm-up, `moved_` | One weight for each node | Weak, crowded and cold nodes all want less work for a while |
| `crowded`, `in_rush`, `backlogged`, `wasteful` | Nothing | They made failures late in order to avoid false ones. A second connection tells the two apart instead |
| `Pace`, driven by late pings | A window from each answer's time in transit | The node says how long it held the ask, so a slow disk no longer looks like a slow link |
| A disk thread that woke the network thread | [Reads on the network thread](reading-from-the-loop.md) | No thread wakes another |

`src/flow` went from 1,602 lines and 31 named durations to 1,492 and 19. That is fewer rules, but hardly less code: the new files also parse the frames and keep the traces, which the client did before.
With the node's session and the client's engine, links and graphs, the data path went from 3,076 lines to 3,083, so the aim of clearly fewer is **missed**.

## What the old tests caught

The simulation was rewritten to run the nodes' real sessions, with a queue for each connection, and the old tests were kept. Fourteen of 48 failed at first. Ten showed real faults in the new rules:

| First rule | What went wrong | Now |
|---|---|---|
| Hedge when a job has had no answer for a while | A weak node that trickles was never hedged | Hedge when no ask has *ended* for a while |
| Cut a node's weight for each late ask | One pause under twelve jobs took nearly all of its load away | Only an ask sent since the last cut counts, as in TCP |
| The round trip from the first whole frame | With 24 connections interleaved that took 600 ms, or was never measured, and the window stayed at its floor | The first bytes. The least window also waits until it is empty, which measures it again |
| Ask again when half of the window is free | A link with a 200 ms round trip was two thirds used | A quarter |
| The other holder was heard after the probe | On a distant link the first node to answer proved all others slow | It must have answered in half of the silence so far |
| A handshake's bytes count as an answer | A node that got no further put the failure off | They only extend the wait for proof |
| A budget of 1 in 32, saved up to 8,192 | It passed the old ration | 1 in 64 and 4,096, as before |

Four tests were changed, since they demanded what was given up on purpose:

- Two waited 3 to 5 s for slow handshakes. Where lateness and a false refusal conflict, the 2 s now win, so they test what fits in that time.
  `ANewClientBehindOthersTraffic` likewise allows 250 ms already spent, where it allowed 1,400.
- One had 240 nodes share 1 Mbit/s. With a queue for each connection, one packet from each takes 2.9 s, which no client can tell from frozen. The other eleven cases stand.
- One demanded that an extent which a slow disk declined stays moved. It is now asked for and declined again, which costs that ask one round trip.

## On 256 nodes

`quarter --seed 9107`, 24 s with cold caches, in turns on the same 119 machines. Each row is one run. Waits leave out one or two starved client machines; with them every design had a p99 of 0.3 to 16 s.

| Design | p50 | p99 | p99.9 | CPU ms, nodes + client | Nodes asked |
|---|---|---|---|---|---|
| 6b7107a | 37 | 124 | 223 | 52.8 + 17.6 | |
| This runtime on the same sides, just after the upgrade | 35 | 110 | 161 | 51.7 + 18.7 | 146 |
| The skeleton on sides | 27 | 67 | 231 | 43.7 + 14.3 | 144 |
| This runtime on [cubes](cubes.md) (62df4ff) | 24 | 64 | 104 | 42.2 + 13.5 | 69 |
| The same without reading ahead | 24 | 61 | 102 | 42.4 + 13.3 | 68 |
| With [our own TLS records](tls-records.md) | 26 | 64 | 197 | 40.3 + 11.3 | 68 |
| And quicker steering, hedging twice as soon | 22 | 54 | 91 | 38.9 + 11.2 | 69 |
| The skeleton on cubes | 23 | 52 | 104 | 37.6 + 10.9 | 64 |

We expected the runtime alone to save a fifth of the CPU, and **on sides it saved none**. That run followed a restart, so the nodes were also scrubbing and writing their records, and it was not profiled.
The profile on cubes put most of the gap to the skeleton in OpenSSL's record layer, which costs the same for each message, and sides have twice as many.

Reading ahead neither cost nor gained anything here, where disks are idle. It stays for the sake of [busy disks](prefetch-depth.md).
Hedging twice as soon moved work in a simulated cluster that was busy everywhere, so it was not kept, though its run was the best.

## A crowd

Eighty viewers on one plane, jumping together. The p99 is over the run.

| Rule for a loaded node | p99 | Worst second | Extents hedged a slice |
|---|---|---|---|
| Halve its weight once a round trip, from a slack of 2 (62df4ff) | 280 | 619 | 64 |
| No slack, since load is already a mean over time | 134 | 183 | 36 |
| Also a margin of 20 points and not 30, a cut every 60 ms, and deeper if its queue is long. **Chosen** | 111 | 144 | 16 |
| Also four times the hedge budget, and half the rate of recovery | 106 | 143 | 11 |

The first rule needed three round trips to halve a node's load, and each was longer than the last because the queue was growing.

## Slow links

The reproduction of false refusals drops a third of the packets at 100 Mbit/s. It now refuses 0 of 561 slices, because a new connection answers while the old one backs off.

`tests/promises/shared_link.py` ran in four settings side by side, at a load of 40:

| Link | Failures while nodes were frozen | Over 2 s | Slowest | Refused with none frozen: open clients | Commands |
|---|---|---|---|---|---|
| 100 Mbit/s, 50 ms queue | 129 | 0 | 2.0 s | 0 of 170 | 0 of 107 |
| 10 Mbit/s, 50 ms | 122 | 2 | 2.3 s | 0 of 85 | 1 of 63 |
| 30 Mbit/s, 400 ms | 134 | 1 | 2.2 s | 0 of 107 | 19 of 69 |
| 100 Mbit/s, 400 ms, two downloads | 118 | 8 | 3.4 s | 0 of 174 | 16 of 67 |

That missed the target of none and none in both ways. [Two more rules](signs-of-life.md) ended the late failures on 24 nodes, and nearly all of the refusals.

## A paused client

One viewer asked 24 local nodes for 15 peak slices a second, with TLS, and its process was stopped for 1 s, five times. An ordinary slice took 10 ms.
The backlog of 15 or 16 slices was gone 141 to 166 ms after the process resumed, and its newest slice came within 29 ms. Slices asked for in the next second took at most 54 ms.
The cluster had no other viewer, so this shows what the client does and not what a busy cluster adds.

## Left out

- Ingest is [not a graph on this runtime](ingest-into-cubes.md). Calls to the catalog keep their own timeouts and hedge.
- An export is still many fetches and a watcher, which now asks the same table of peers.
- A node could decline asks when its queue is long, as it does for a slow disk. It cannot tell whether the others are as busy, so that would feed an overload.

# Telling a slow link from a dead node

## The problem

Three demands pull against each other. A frozen node must cost under 200 ms, so silence must be acted on
within about 60 ms. Two unreachable holders must give `unavailable` within 2 s. And a viewer on a
10 Mbit/s link, whose slice rightly takes 4 s, must never be told `unavailable`, though to that viewer most
nodes are silent for seconds: their bytes are queued behind other nodes' bytes.

## Options

The last two were run in `tests/flow`, where the production `Gather` faces simulated nodes behind one
shared first-in, first-out link: 2, 6, 24 and 240 nodes at 1, 10 and 100 Mbit/s, 12 cases.

| Rule | Result |
|---|---|
| A timeout on each node | Not built: any limit under 2 s is shorter than a slow link's queue |
| Count silence only while the client receives nothing at all | Not built: a busy viewer always receives something, so a frozen node would never be left |
| Stop the clocks while *two* nodes deliver bytes more than 100 ms after an unanswered ping. Ping only silent nodes | 4 of 12 cases gave a false `unavailable` |
| Also ping a node that has owed answers for 60 ms, even if it is talking. One lagging node stops the clocks too, unless another node is answering promptly | 0 of 12 |

The wrong guess in the third row was that a crowded link interleaves its senders. A first-in, first-out
queue delivers one node's whole burst, then the next node's. The node that is being heard was never
silent, so it was never pinged, and there was no evidence of a queue at all.

A ping's answer travels in the same TCP stream as the tiles, and the node sends it without touching a disk.
So its delay measures the path alone. A node that waits for its disks stays `up`, and the disks' trouble is
handled by bouncing.

## Other rules, and why

- **Silence is counted in ticks of at most 30 ms, not read off the clock.** A client that was itself
  paused or starved of CPU would otherwise wake and condemn every node.
- **Only about one node in 16 may be left in haste** (after 60 ms or more); the rest get 350 ms. Leaving a
  node makes its partners read cold extents, and under overload that would feed itself.
- **A silent node's connection is replaced every few seconds.** After a long cut, TCP's back-off would keep
  the old one quiet long after the network had healed.
- **Only an extent that owns a pixel can make a slice unavailable.** The planner may list a few extra
  extents, so the exact test is made when, and only when, an extent has no holder left.

## Doomed slices stopped their own clock

On separate machines, with two nodes cut off under 40 viewers, `unavailable` took up to 8.5 s. The simulation and `chaos` had
missed it, since their slices cost nothing to merge. It reproduced on one busy machine with 25 viewers of peak slices and two
nodes paused for 7 s: no slice failed at all, and 1,878 waited over 2 s.

A slice that lacked 30 extents still fetched the other 7,800, and kept its image while it waited. Our reading is that dozens of
fresh images made the client late with its sockets, which looks like a crowded link, which stops the silence clocks, which keeps
still more images waiting. We did not trace each step. A slice now asks for nothing while any extent has no holder up (30038f8). In
the same run all 2,246 failures then came within 1.11 s.

## Lagging nodes stop the clock for silent ones

Two failures on separate machines took 2.3 and 2.8 s. We blamed the holders, which had come back and fallen silent. In `tests/flow` that alone never made a failure late.
Any two other nodes lagging by 100 ms did, since that stops every clock, and with both holders out of reach throughout as well.

We tried calling a node *overtaken* once another had answered a ping sent 250 ms after its own, and counting its silence from then (fa71ed2).
The table gives the slowest failure on 24 simulated nodes, over eight seeds, from the request or from the holders' last answer.

| Holders | Crowding | Today | With that rule |
|---|---|---|---|
| Cut off | Other nodes pause for 100 to 300 ms | 2.6 s | 1.7 s |
| Cut off | A full link | 6.0 s | 1.5 s |
| Killed, back for up to 1.2 s, then silent | Pauses | 2.9 s | 1.6 s |
| The same | A full link | 6.1 s | 2.9 s |

**We took it back.** It holds only for one first-in, first-out queue, which is all that the simulation has. Real connections queue and stall one by one.
In the `stalled-viewers` benchmark, viewers that read at 10 Mbit/s failed every slice on a healthy cluster. Behind `tc tbf` at 3 Mbit/s, with 24 nodes and about a tenth of packets dropped,
none of 10 slices succeeded, where 5 of 10 did without the rule. A false `unavailable` is worse than a late one. Another attempt needs a simulated link with a queue for each connection first.

## Holders that are restarting

On 24 machines, 18 slices that were asked for while both holders were dead failed after 2.05 to 2.32 s. The nodes had been started meanwhile. A starting node accepts connections before it answers, so it
is silent and no longer down, and silence does not count while the link is crowded by the backlog. That was our reading, and a test in `tests/flow` shows that it can happen.

A slice that has once been stuck for a reason that no queue explains now fails if it is stuck at 1.8 s. That needs no guess about queues. It is meant to take a refused connection or a missing extent, but by our reading it is also armed when both silent holders answer again within one pump, which a healthy cluster on a very slow link could do.

The price showed in our first test of it. On a link of 250 kB/s, holders that came back after 0.3 s were still queued behind the slice's own tiles at 1.8 s, so the slice failed where it might have succeeded
late. The client cannot tell those from holders that never came back, and the promise is 2 s.

**It did not end the late failures on real machines.** With it (7346705), 34 of 21,985 took 2.03 to 2.70 s, in two of eight restarted pairs. That is too few pairs to compare with the one of three before. Two guesses are untested:
a slice's age gains at most 30 ms a tick, and so falls behind on a busy client; or a holder answers just between 1.8 and 2 s, and is lost again. The restarted nodes served within 0.5 s, yet no slice succeeded for
1.1 to 2.3 s, so the cause to look for next is why a cold node that meets 40 backlogs stops answering pings. We keep the rule for the case that the test shows.

## What the late failures really were

Both guesses were partly right, and neither was the cause. The records of that run show each restarted node spending exactly one core in the kernel until the viewers got slices. It was backing its cache with
`MADV_POPULATE_WRITE`, which holds the lock on all mappings, so each `mprotect` of a growing heap on a network thread waited 13 to 15 ms. The nodes answered in fits for one to two seconds (fac5f8a).
The client then did two wrong things. It added the fits up into its second of grace, and so failed slices whose holders were alive. And its `age` lost 0.2 to 0.4 s, because it was busy with the backlog.

## Keeping the queue short

Every rule above tries to read silence through a queue of unknown length. But the client makes that queue itself: a window of 24 MiB is several seconds of a 10 Mbit/s link. With a real link (`benchmarks/slow_link.py`),
the release took 8 to 10 s to report two frozen holders at 10 Mbit/s, and 28 to 31 s at 3 Mbit/s.

| Option | Why not, or why |
|---|---|
| Drop the exemption, and fail after 1.7 s of silence | Not built. A link that slows under a full window would fail healthy slices |
| Probe by UDP, or ask other nodes | Not built. One needs another open port, and the other cannot see a cut between the client and the holders |
| Hang up on everyone when in doubt, to empty the link | Not built. A slow viewer might never finish a slice |
| **Shrink the window to what a crowded link has just delivered** (c15aa35) | Chosen. The queue stays near 150 ms, so 600 ms of silence means something. The exemption remains only for what was asked before the link proved slow |

With it went `met_outage`, `overdue` and `age`. A verdict now has two clocks with separate jobs. *Evidence* is a node's unbroken silence, counted in spells of at most half its patience, so that a paused client condemns nobody.
The *deadline* is on the real clock. A request that waits behind others is planned after 300 ms and looked over for missing holders, since a small window would otherwise reach the doomed extent seconds later.

What went wrong on the way:

- **The round trip from pings.** A fast link is never pinged, so the first sample came from behind the queue and the window stayed large. The quickest first answer of any job was wrong too: see below.
- **Extents set aside in an outage came back outside the window**, all at once, and made a new backlog. Those that were never asked now wait their turn.
- **A window of one round trip plus 150 ms** used 61% of a simulated 100 Mbit/s link with a 300 ms round trip. Asks go out when half of the window is free, so it needs one and a half.
- **Cancelled slices leave their bytes on the link** though their credit is back. While most of what arrives is unwanted, the link counts as backlogged.
- **The 1.7 s first ran from a holder's last byte**, which had been in the queue. One failure of 15 at 30 Mbit/s came 2.12 s after the freeze. With 300 ms allowed for that, the slowest of 237 was 1.86 s.
- **Our first real link lost nothing.** A `tbf` on the senders' own device holds them back, and queues of 50 and 1,000 ms gave the same times. Behind an `ifb` device it drops 2 to 28% of packets, as a router would.

The two tests that were reverted above are back, without the extra second that one of them allowed. On 24 machines the same eight killed pairs gave 18,939 failures, the slowest in 1.72 s, and none that was asked for after a restart.

## What two outside readers then found

One attacked it with several clients on one real link (`tests/promises/shared_link.py`), and one with the simulator.

| Fault | Cause | Change |
|---|---|---|
| 24 of 128 new clients hung at round trips of 60 to 90 ms, and 22 in the release | Each holder was given up just before it answered, and patience learned only from nodes that still owed something | A node that returns early raises the patience, which is also at least two round trips |
| A slice took 25 s once the round trip rose to 300 ms | The round trip was a minimum over the client's life, so the window fell to its floor | It is timed afresh whenever the link starts empty, and a dry link does not shrink the window |
| Up to 7 of 7 exports failed on a healthy shared link | The export's watcher had its own count of ticks | It asks `Verdict` |
| Boxes failed after 7 s | They saved all that they could first, which only repair wants | `Job::salvages` |
| New clients failed on a link that others filled | No handshake had ended by 1.7 s, and the link counted as crowded only after one had | A late connect is evidence, and no haste applies until some node has answered |
| Late for as long as a viewer cancelled slices | Waste alone stopped the clocks | It also needs a ping that took 450 ms |

A first window of 1 MiB that doubled each round trip took a newcomer's first slice from 44 to 59 ms. Growing fourfold until the link is first crowded brought it back to 45 (one run each).

Three of our mends were wrong at first:

- Calling the link dry after 50 ms made clients on a shared link overrate it, and brought false failures back. It is 150 ms.
- Judging dryness by whole frames failed 2 of 3 healthy slices at 3 Mbit/s, where 24 interleaved frames seldom end. It now goes by bytes.
- Pinging the nodes of a cancelled job, to measure what it left behind, changed nothing in 150 simulated schedules, and was dropped. Two of those still fail falsely behind a queue of many seconds, and three did in the release.

## What remains

The client cannot tell a frozen holder from a live one behind a link that has just slowed under a full window, or behind handshakes that all take long. There we wait, and are late. Dead holders are reported in time.

The opposite error remains too, and may have grown. When a client machine's link fell to 100 Mbit/s under four viewers, 17 slices failed on a healthy cluster, where 47641ef had none (one run each). We think that
connections were still backing off when the backlog had drained, and that the 1.7 s deadline then needs only 600 ms of counted silence. The next thing to try is to withhold that deadline for a second after a backlog, or to
dial a silent holder afresh before the verdict.

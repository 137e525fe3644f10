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

## The rules in detail

These are the rules of 0.5.0.

A client judges each node against the others. When every node is slow, or its own link is, it moves nothing, since that would only add
reads. If the client's own thread is paused or busy for longer than 250 ms, only 250 ms of that count as a node's silence. `src/flow` has all of these rules.

**Hedging.** To hedge an ask is to ask the other holders of its extents too, and to take the first answer. The client does so in three cases.

| The client sees | After |
|---|---|
| Most of a request is in, and none of its other asks has ended for a while | 8 ms, plus half of the usual wait for an ask or of the request's own wait so far. An ask that is still making progress gets half as long again |
| A node does not answer a ping, and the other holder does | Twice the usual time in transit, plus 16 ms; 300 ms at most |
| A node answers pings, but nothing of this ask or of older ones, as with a hung disk | 1 s more than the usual wait |

In the first case an extent is hedged only once its ask has waited three times as long as
the other holder's disks or thread have lately kept this client waiting. The same test comes before any cut in weight, and with the thread alone before the other two cases.

A client earns one hedged extent for every 64 answers, and can save up 4,096. As that budget drains, the first delay grows in proportion.
A node that was hedged gets no new asks until it sends something.

**Steering.** Each node has a weight, which starts at 2. Below 1, it gets only that part of its work, and the rest goes to the second holders.
The weight is cut, by at most half for each round trip, when the node takes over three times the usual wait. When the node says that it is over 40% busy, and 20 percentage
points busier than the mean, the weight is cut at once to what the node can bear.
It also falls while the node is away, and it grows by a factor of e every 1.2 s. So a node that comes back with a cold cache takes its load back in about 3.5 s.

**The window.** A client keeps only as much in flight as its link delivers in 150 ms and one and a half round trips.
Requests start in order. When several want room, the one with the least left to ask for goes first. Every eighth turn goes to one that the last eight passed over, so a large request is never starved.

**Long work.** One thread serves all of a client's requests. It plans, merges and completes each in steps of a few milliseconds, and reads its sockets between them.
A tile takes credit for its bytes before coding, or for the work of merging it if that is more.

**Giving up.** Once a request is 300 ms old, the client pings each holder of its extents that it has not heard for 400 ms. If a node that it needs leaves a ping unanswered
for 300 ms, it also opens a new connection, since the old one may be backing off after lost packets. The request fails as `unavailable` when both holders of some extent
have been of no use for 1.5 s, counted from the request or from their last bytes. A request that lost time before it reached the nodes gets until 1.8 s.

A frozen node's machine goes on sending what the node had written. So each answer and `pong` is dated by the ask or ping that it replies to, and a node that has
not shown for 1.8 s that it runs is given up, even while its bytes arrive. Behind such a backlog, the client knocks on a second connection.
If its link has slowed so much that seconds of answers are on their way, it hangs up on those nodes, which empties the link, and asks again within a small window.

If a request has already missed the 2 s, or the client's own thread was held up, a node that has never answered is listened to for a whole second.

Behind a path that drops large packets, such as a tunnel with a wrong MTU, a node answers on each new connection until its first tile. So if a connection that replaced a silent one
falls silent too before it has brought 16 KiB, the next asks for TCP segments of at most 1,024 bytes, and keeps them for as long as it lasts. The first slice over such a path takes about a second.
That connection counts only once a `pong` of 2 KiB has come, so a path that drops even those segments gives `unavailable`. Catalog calls always use small segments.
Calls to one particular node use them after a connection has fallen silent in that way.

A request that gets nothing for 20 s from nodes that answer pings or knocks fails as `overloaded`. Time that the request waits for its turn does not count.

An open goes to one node. Another is asked after 100 ms of silence, or after 400 ms if the first answers a hello meanwhile,
and at most three that are alive are waited for at once. At most two silent nodes are sent the open itself, and none after a request that no node answered.
The others get it once they have answered a hello. Seeds are asked before other nodes. Time that the client's own thread waits for a core does not count.
A node's opens of one name share a read of the catalog that begins after they arrived, and wait at most 300 ms for it to begin.

A node's hello says if it has heard no controller for 3 s, as on the small side of a split. A client does not wait the 400 ms for such a node.
It looks among up to 12 others for one that hears the controller, and sends that one the open too. Changes, listings and `status` go to such a node first.
A hello also names the catalog's voters. If an open is slow, those that are not seeds are asked next, so that in any split it reaches the side with the quorum.

# What a stalled reader may hold in a gateway

**The problem.** The gateway merges at full speed, so the nodes' credit no longer protects anything: a whole slice, 10 MB
at peak, then waits for a reader who may never come. TCP's own back pressure is not enough for a browser, whose network
process goes on reading while the page is frozen.

**Credit in slices, returned on drawing.** The viewer grants credit from `requestAnimationFrame`, which stops in a
hidden or frozen tab. Such a tab costs what it had already granted, four slices, and then nothing. Credit in bytes was
the alternative, but a reader asks for slices of sizes that it chose, so bytes only add a way to deadlock.

**The newest request replaces the waiting one, not the running one.** Cancelling the running slice gives the newest
image soonest, once. A reader who turns the wheel faster than slices arrive would then see none until they stop.

**Replaced requests get no answer.** The first design answered each with `superseded`. On a 10 Mbit/s link a peak slice
takes 8 s, in which four panes at 60 requests a second would queue 2,000 such answers behind it: either an unbounded
queue or a slow reader cut off for being slow. An answer to a later request of the same pane says the same thing.

**A full budget evicts.** A bound for each connection is not a bound for the gateway: 1,024 streams of 128 MiB. A global
budget that only refuses is a bound, but it turns enough stalled readers into an outage for the others, which is the
promise that it was meant to keep. So a full budget closes the connections whose slices have waited longest. A slow
reader can lose its connection this way, but only when the alternative is to refuse a healthy one.

**HTTP requests borrow a whole client.** Sharing one client among a token's requests would put all their merges on one
thread, and the demo's link gives everybody the same token. The client goes back to the pool before the answer is
written, so a stalled reader holds a buffer and a socket, and no thread.

**The line gives way in an outage.** Requests waited in one queue for 64 workers, and one whose holders were dead kept its worker for a second.
So the last of 400 heard `unavailable` after 7 s.

| Option | Why not, or why |
|---|---|
| Only count the wait towards the 2 s | Each batch of 64 still takes its 50 ms, or a whole new client's discovery, and past 2 s a full second again |
| No line | 1,024 healthy peak slices at once would fill the budget, and refuse WebSockets too |
| A line that nobody waits in for over 0.2 s | The same, whenever the gateway is merely busy |
| **That, only while no request ends or some end as `unavailable`** | Chosen. A busy, healthy gateway behaves as before. Those let through share their token's clients, which already know who is dead |

Three of eight local nodes were taken out, and then all requests sent at once. These are the last answers' waits in seconds, for single runs.
The middle row has the line's change alone; the last also gives up an open after 1.45 s, as a command does.

| | Killed: 400 | 1,000 | 400, each with its own token | Frozen: 400 | 1,000 | 400, each with its own token |
|---|---|---|---|---|---|---|
| 0.2.0 | 7.0 | | | 7.4 | | |
| The line gives way | 1.06 | 1.10 | 1.76 | 1.36 | 2.15 | 3.78 |
| And opens give up sooner | 1.04 | 1.04 | 1.32 | 1.36 | 1.79 | **2.08** |

The last case is a rush of 336 new clients. We think that it waits for opens, each of which holds a node's thread for 250 ms until the controller
reports the frozen keepers.

**Left open.** A caller who keeps heavy slabs running delays other HTTP callers, though not WebSockets. The nodes also share fairly by client, not by token.

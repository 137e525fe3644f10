# Following a presenter

**The problem.** A class of hundreds should see what one person sees, through any gateway. Gateways know nothing of one another and store
nothing, and etcd must not take a write for each frame. Hundreds who ask for one plane at one moment are also the cluster's worst load.

## The relay

| Option | Why not, or why |
|---|---|
| The catalog, with a watch | Sixty synced writes a second for each class, and no class without a quorum |
| Gateways call one another | They have no addresses of each other, and no credentials |
| The link names the presenter's gateway | A proxy hides it, and its restart ends the class |
| A node holds a call open until the view changes | Handlers are synchronous, so each class and gateway would hold a thread of a bounded pool. It would save 10 ms on average |
| **Two nodes keep the view in memory, and gateways ask both every 20 ms** | Chosen. Every call carries all that the node needs, so there is no joining, leaving or recovery |

Only the chosen one was built. Nodes are ranked by a hash of the presentation's id, and a gateway uses the first two that answer it. With two, one
node's death delays no view. A failed node is tried again beside its stand-in and not in its place, or two frozen nodes would stall the class at each try.

## Ending the link

A link has its maker's id, so it could only be revoked with its maker. With only a further claim that names the presentation, no admin could find or end it
once its presenter had closed the tab. So a presentation has an id and an entry of its own in the token book, as a session has, and ends with
the token that began it. `token list` and `token revoke` then needed no change. The price is that a class gets a share of a gateway beside its
presenter's. That keeps the presenter from queueing behind 300 followers, and is bounded by the 50 presentations that a name may have.

The book's prefixes decide which names `scan.former_imports` answers for, and any reader can now add an entry. So presentations are left out of those.

A local cluster gives everybody one token, so "the token that began it" cannot be who steers. The key is an HMAC of the id, which any node checks
without state. A gateway cannot check it, so even its own followers get views through the nodes.

## Cutting once

Requests are equal if their messages are, apart from ids and urgency. So a field that is added later cannot make two different slices one.
Pane sizes would make nearly all requests differ, and scaling the presenter's picture would not be exact. So a guest's panes are rounded down to 64 by 32 pixels.

The first to ask cuts. If it cancels, the next cuts. Each follower is charged for the slice's memory as if it had a copy, so the rules for
slow readers did not change. Sharing across all tokens was not tried: it would take slices past the nodes' checks and their audit logs.

`benchmarks/gateway/followers.py` ran 300 followers with four pane sizes, two gateways, four nodes and a 512 × 512 × 400 phantom, all on two cores of a machine
whose load was 50 to 70. Runs took turns, and the cells give the range of three. CPU is for each move, and includes what idle nodes spend meanwhile.

| Moves a second | Cuts | Picture, p50, ms | p99 | Moves shown | Nodes' CPU, ms | Gateways' |
|---|---|---|---|---|---|---|
| 2, tiles | Each alone | 109–126 | 187–201 | All | 158–186 | 98–123 |
| 2, tiles | Shared | 52–55 | 79–90 | All | 40–48 | 56–64 |
| 10, tiles | Each alone | 224–255 | 335–346 | 58–68% | 94 | 66–68 |
| 10, tiles | Shared | 41–53 | 64–89 | All | 14–15 | 38–41 |
| 2, pixels, all checked | Each alone | 159–183 | 254–285 | All | 164–186 | 168–194 |
| 2, pixels, all checked | Shared | 87–99 | 125–150 | All | 46–49 | 96–99 |

Of the shared delay, 16 to 29 ms at the median passes before a follower has the view. The gateways' remaining time is probably that of writing 300 copies to sockets; it was not profiled.

Ten tilts by a presenter in Chromium took 20 cuts for one follower, and 25 for two whose windows differed by about 20 pixels. With one of two gateways frozen behind
the manual's nginx, the follower's next exact picture took 1.7, 2.7 and 3.0 s.

Not built: cutting the presenter's plane before any follower asks. It would hide one cut of a few milliseconds behind the follower's round trip, but
the gateway would have to know each follower's pane, which is the viewer's geometry a second time.

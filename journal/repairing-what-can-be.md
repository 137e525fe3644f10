# Repairing all that can be repaired

Repair used to trust the layout. Each node pulled its share from the layout's holders, and the layout switched only after every node had all of it.
Three reproductions showed what that costs:

| Fault | Before | After |
|---|---|---|
| One full node of 8, then two nodes lost one after the other | 6 of 6 scans unreadable | None; the first repair took 5 s |
| One latent bit error, then the same two losses | 58 extents unreadable | 1 |
| 100 damaged scans, then a disk of 20 healthy ones | None repaired | All, in about 1 s |

In each case the good copies were on live disks, where neither clients nor repair looked.

## The rule

A layout says where copies should be, and repair asks where they are. A node answers with the difference from its share: what it lacks, and what it has to spare.
Both lists are nearly always empty, whereas whole lists would be 1.4 billion numbers for the full archive. `Copies` holds the answers, and is the one place that decides
what to pull, whether to switch, what to free and what to report. It knows a layout only through `holders`, and needed no new logic when cubes came.

The other options were weighed on paper:

| Option | Why not |
|---|---|
| Clients fall back on other nodes | Every reader pays for a rare case, and a missing extent would take longer to refuse |
| The record lists exceptions to the layout | It is unbounded, and is copied into every marker |
| Each node searches for its own sources | The simulator does not run the node's filler, so the search would go untested there |

## Choices that follow

The first and the fifth were later replaced: see [moving only what must move](moving-only-what-must-move.md).

- **A full node leaves a version's layout only when it would have to write.** Keeping it, and storing its part elsewhere as spares, leaves those copies out of clients' reach.
  The price is that its whole share moves: 2,498 extents were copied where the dead node had about half as many.
- **A node that fails writes or crawls is treated as full for a while**, and the time doubles. Otherwise a node that has just been emptied is given the same data again.
  Only one node at a time is blamed for its pace or its failed reads, because a bad source makes its takers look bad.
- **Dropping a dead node is a move of its own.** A drain that must not switch, because the leaving node cannot read its only copy, would otherwise keep the repair's copies unused.
- **A version that can go no further is not planned** until the nodes or the audits change. Retrying 400 damaged scans every 11 s would keep the movers busy for ever.
- **A switch still needs a claim from every new holder.** Without one, a trim that was decided earlier could free a copy after the audit had counted it. So a holder that is down
  delays the switch until it is back or lost, though the copying goes on.
- **A refill trusts the audits, until an extent seems lost.** Asking only the nodes that are short saves about 240 calls for each scan. One of 2,000 schedules then found a good copy unused:
  a slow node's abandoned fill had landed after its audit. So every node is asked before an extent is given up.

## Membership

etcd takes 128 guards in a transaction, so a drain cannot guard on 240 members. Every change of duty rewrites one row instead, and drains, the start of an ingest and the
announcement of a move all require it unchanged. Six drains at once left two nodes in 10 of 10 tries.

## The rules in detail

These are the rules of 0.5.0.

A loss moves only the copies that were on that node, to the rest of its cell. Drains, new nodes and new racks follow in a second move, so they cannot hold up
the repair. A node's absences add up, less the time between them, so one that is mostly away is lost too. No node is declared lost while more than half are down.

| Trouble | What repair does |
|---|---|
| A node is full, or has under 2% of its room left | It keeps what it has, and other nodes take what it would have been given. That room is left for ingests. If the node has lost copies, the version moves off it |
| No layout fits, as after the loss of a rack | Copies never move into one rack for want of room. What room there is goes to spares of the extents with one copy, and `status` says how many scans wait |
| A node is lost while others free a version's old copies | They stop, so that the version can move, and start again after its grace period |
| A disk is read-only | Its copies are served, and are written again on the node's other disks. If there are none, the versions move off the node |
| Some extent's only good copies are on lost nodes, and one of those is silent | Clients may still reach it across a split, so the version does not switch. Its other extents get their second copies, which clients use once those nodes return, are forgotten or refuse connections. A firewall that rejects counts as refusing. If the extent's other holder is up, the version also switches when a further loss closes other extents. After a switch, clients that reach the lost nodes still read from them |
| A node fails a write, fails calls or cannot read from its peers for 10 s, or copies for 10 s at a tenth of the others' pace | It counts as full for 30 s. The time doubles with each relapse, up to an hour |
| A node cannot read an extent's only copy, as over one bad link | A third node copies it, and the first reads it from there |
| A node answers, but sends no data for 20 s, as over a faulty link | After a second try it is not asked for 3 minutes, and a third node copies what only it has |
| Nothing more can be done for a version | It is left alone until a node or a disk changes, or for five minutes |
| A job fails | It is tried again within 11 s, after all jobs that have not failed |

Up to 128 versions move at a time, and [a node copies for 16 small ones or 8 large ones at once](scheduling-repair-by-takers.md). Each gives up its turn after a minute, or sooner on busy nodes. Those with the most holders short of copies go first, and then the smallest. [Viewed scans and the oldest repairs](the-order-of-a-repair.md) have rules of their own.

Repair gives way to viewers. Disks serve slices first, and a node that is cutting tiles copies as fast as keeps its
machine 60% busy, and at least at 10 MB/s for each of its threads.

In a group of 8 or more, the whole cell takes over a failed disk's extents, and those of an emptied one that held 256 or more. They move back once the node's disks all work, and no sooner than ten minutes after such a loss. Otherwise the node refills itself, as does a node that has lost all of a small share.

Nodes 0 to 255 form the first stripe group, 256 to 511 the second, and so on. A hash of a version's id picks its group, weighted by
size. An ingest passes over a group that has under a quarter of the largest's nodes. `rebalance` moves stored scans by the same rule, but gives small scans to a group of as few as four nodes.

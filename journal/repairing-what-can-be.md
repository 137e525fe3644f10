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

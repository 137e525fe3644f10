# Each version names its own nodes

The first design had one shared table whose rows named two disks, with spares for disks that an ingest could not reach.
We dropped it on paper, before building either, so this choice rests on counting cases and not on a measurement.

A shared table has to be true for every version at once. A row can switch only when all 6,000 scans have been copied for
it, so one unrepairable scan holds up every row that it touches. Each commit must be conditional on the table's epoch. An
ingest during a reboot needs spares, a record of which it used, and a later pass to undo that. And the table is a second
thing that a rebuild must recover exactly, from markers that may have been written under different epochs.

With a layout in each version's record, those four cases are gone:

- A version moves alone, with one compare-and-swap. One that cannot move fails alone.
- An ingest uses whichever nodes are up. Giving the absent node its share later is an ordinary move.
- Repair, growth, drain and refill are one job: fill the wanted layout, and switch if it differs.
- A marker holds the whole record, so one marker is enough to find a version's data.

Layouts name nodes and not disks, because a disk's failure is then the node's own business. It changes no record and no
client hears of it; the node's audit reports missing extents and it pulls them again.

## The price

[Steps](moving-only-what-must-move.md) later removed most of it.

A record carries its list of nodes, about 1 KB for 240 of them. The controller shares equal lists in memory.

Losing a node rewrites every record of its group: three catalog writes and three marker syncs for each. With many small
scans that, and not the copying, bounds the repair.

A lost disk is refilled by one node, through that node's link, where a table of disks would have had the whole group write.
The reads are still spread over the group. This is the slowest kind of repair, and it sets the odds in `docs/guarantees.md`.

## Groups by id

A node's group is its id divided by 256. Assigning groups to keep them even needs one assigner, so an ingest on a new
cluster would wait for the controller, and evening them out after growth moves data that did not have to move. The
cost of the simple rule is a small last group. It takes no scans until it has a quarter of the largest's nodes.

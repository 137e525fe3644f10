# A controller that is cheap at rest and harmless when late

These options were weighed on paper, and only the chosen ones were built. Their costs are in `runs/control-plane.md`.

## Fencing a trim

Guards on the controller's revision fence its writes to etcd, but a trim is a call to a node. A paused controller, or a
slow disk, can run one after a later move has counted on the copies that it frees.

| Option | Cost |
|---|---|
| Each node reads the catalog before it trims | 6,000 scans on 240 nodes make 1.4 million linearizable reads for one added node |
| Each node stores the highest move number that it has seen for each version | A sync for each move on each node, and the numbers go back with the catalog or the node's disk |
| A ticket | Chosen. One more call, from memory |

The controller takes a random ticket from the node, confirms in the catalog that no move is announced, and trims with the
ticket. A move takes a ticket too, which voids the last one, and is refused while a trim runs. A restart voids them all, so
nothing is stored. Removing any of the three parts is caught within 11 simulated schedules.

## Following the catalog

We meant to poll with etcd's `min_mod_revision`. As we recall it (we did not measure), that filters after reading the whole range, so each tick would read
60,000 entries. Watches can lag or go silent. Instead each transaction also writes a copy under `change/`, which the controller
reads twice a second and deletes. At rest that range is empty. The mirror built from it only schedules jobs; each job reads
its row again, so a wrong mirror can delay work but cannot do harm. That mattered, as the simulation found the mirror
wrong in two ways.

## Knowing what is missing

A node's loss stamp changes whenever it may have lost something. The controller audits a version once on each node, and
again only when that stamp changes. Nodes remember what they found complete, so a new controller's audit reads no disk.
`status` fetches fresh stamps and finishes the audits before it counts; counting from the last heartbeat would say 0 for a
second after a wipe.

## Election

Asking the old controller whether it is alive needs no writes, but two nodes that cannot reach each other would depose each
other for ever. A pulse in etcd costs one write a second for the whole cluster, and everyone sees the same one. Nodes look at
it only when heartbeats stop. Any failed pulse ends the term, because the catalog may have been replaced meanwhile; the price
is a reload after a long etcd election.

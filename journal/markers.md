# Markers, and a catalog that forgets

etcd can come back empty, or from a backup. Then it hands out version numbers that were already used, and shows as pending
an ingest that was committed, which the controller would abandon and delete. Markers on the nodes are the second witness.

## Marking before showing

A commit is visible in etcd before its markers are synced. A client that opened the scan in that gap would have seen a
version that a rebuild then loses. Writing markers first is no better: the swap may lose to a rival, and leave markers of a
version that never was. So an entry is written unmarked, and any reader finishes the marking before it answers. A node that
dies between the steps needs no recovery code. With that line removed, the first simulated schedule fails.

## Noticing a roll-back

| Option | Why not, or why |
|---|---|
| Compare etcd's revision with the newest in any marker | The revision climbs back past it with the controller's pulse alone |
| Close the catalog after each start until all markers are surveyed | etcd can be replaced under running nodes, and two dead nodes of 240 would close every scan |
| Ask the name's keepers on every read | Chosen. It is exact for that name and keeps no state. It costs one round trip to three nodes, answered from memory |

The controller's survey runs as well, for names that nobody reads. Hints use the same question to the keepers, so
clients that poll twice a second cost etcd nothing.

We first let a node that had been running for a while go on without its keepers' answers. The simulation cut such a node off
from its peers, left it the rolled-back catalog, and it served version 1 after version 2. Now a keeper must have refused the
call or be known to be down; silence is not enough. Another schedule showed that the keepers named in an old entry can both
have missed the newer marker, so today's keepers must answer too.

That still trusted the catalog when two keepers were down. [Doubting the catalog](doubting-the-catalog.md) closes that gap.

## Ordering markers: a wrong turn

A marker can reach one node just before the catalog forgets its change. If that node is away during the rebuild, the ingest
is abandoned and its data freed. When the node returns, its marker has the highest version, and names data that is gone.

Our first answer was an `era`, raised by each abandonment and compared before the version (commit 06bde32). It needed no
clock, and it was wrong: an abandonment can itself be the forgotten change. In schedule 773 its era outranked a version
acknowledged later, and the name went back. Any counter has this flaw, since two branches of history count independently.
What tells them apart is that the forgotten branch ended first. So markers are ordered by a stamp that is the time, or one
more than the last stamp if that is higher (commit 89705fb). Acknowledged changes stay ordered whatever the clocks say.

## Rebuilding without being asked

A marker is written only after its change was committed, so adopting the newest is always right if it has been seen. A
marker is on two nodes, so it has been seen if at most one is silent. An operator can add nothing to that, and so the
controller rebuilds by itself. Only the judgement that two silent nodes are gone for good is left to `--force`.

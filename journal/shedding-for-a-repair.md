# Shedding for a repair

## The problem

When one node has nearly all the room, the extents whose last copy is there can only go to cramped nodes. Those have other extents that the roomy node could take.

## The options

| Option | Why not, or why |
|---|---|
| Let repair use up the room for ingests | It is 2%, and on five nodes each needs 8% |
| Switch layouts first, and count the old copies as spares | Clients look for spares only as a last resort, so a move would leave extents fewer copies in reach |
| A step that moves only the copies whose twins are not on the roomy node | It would work on nodes that have no room at all. But it is a new layout format, which would end the way back |
| Only the scan under repair hands copies over | Built first. It left 1 of 60 small scans stalled, and up to 4 of 12 larger ones. A cube's first copies are all on one node, so a scan whose cube is on the roomy node has nothing to hand over |
| That, and a stalled repair asks another scan | Chosen |

## The rule

To *shed* is to hand some of 64 lots of a node's copies over while it stays a member. It is the `hand_over` step that earlier releases read, with its own range of salts, so that it is never taken back.
A repair sheds only after whole shares and [rations](rationing-a-repair.md) have failed. Each cramped node sheds until it frees as many extents as it must take. If that fails too, one other scan is drawn by lot and sheds up to half of its copies on those nodes.

What is shed is freed only after the grace period, so until then the node uses its room for ingests. It needs some room in any case: a shed copy whose twin is on the roomy node goes to another cramped one.

Shedding ends, because each such move must give extents to nodes that still have a tenth free afterwards, and those are never asked to shed (`RepairEnds.OrMovesNothingMoreIfTheRoomIsInTheWrongRack`).

## What it gains

We simulated 38 clusters of 4 to 9 nodes and 4 to 23 scans, in which all nodes but one had 2% to 14% more room than they used. After a loss, 25 had not ended within 15 minutes without shedding, and 1 with it, which had one scan left. The most that was copied was 2.2 times the lost node's share.
Ten more clusters had two racks, with the room in the wrong one. They stall as before, and copy nothing further.

On five real nodes with 14 scans, three nodes had 3% of room and one had plenty. After the loss of the fifth, 0.7.1 still had 13 scans stuck after 170 s. So had this code 11, but in a longer run it ended after 420 s, and clients of 0.6.0 and 0.7.1 then read every scan whole.
Most of that time was probably [one needless wait](bugs/repair-waited-for-its-own-spares.md), which has since been removed. The sweep above is not kept as a test.

## What it costs

Another sweep, also not kept, restarted nodes during such repairs, with two or three copies and ten scans. In all 60 seeds the invariants held and data came to rest, but we did not count how many had stalled, and some had.
A repair that stays stalled beside a roomy node repeats its search at every try. The slowest seed that we timed took 131 s of processor time for about 15 simulated minutes, and the quickest took 1 s. A stack sample showed the placements of a scan that was asked to shed. Nothing remembers that a scan could not.

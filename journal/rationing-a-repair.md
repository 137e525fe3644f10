# Rationing a repair

## The problem

A step of a layout avoids a node wholly or not at all. When one scan is large beside the room that is left, neither fits.

## The options

| Option | Why not, or why |
|---|---|
| Weights in the `leave` step | It is a new layout format, which would end the way back to earlier releases |
| Count spares as the repair | Clients look for spares only as a last resort, and not at all while both holders are silent |
| Move other scans to make room | It copies far more than the lost node's share, while data has one copy |
| `hand_over` steps for the node that leaves | Chosen. Each names some of 64 lots of its copies by a hash, and has its own avoided nodes. Releases since 0.5.0 read them |

## The rule

A node's *ration* is the number of lots that avoid it. The search starts with none. It asks what each node would have to copy, and raises the rations of those that lack room by their excess. Sparing one node only gives the others more, so rations never need to fall.
It runs only after whole nodes have been avoided in vain, so ordinary layouts get no more steps. A later turn starts from the announced rations, because the copies that were made have taken room.

The lots of a node that has left are not taken back while it is away, though a drained node is up and could take them.

## Keeping room even

An extent cannot go to the node that has its other copy, so room on one node alone is not enough. A repair therefore first tries to avoid the nodes that have under half the mean room, if they also lack room for their share of a lost node.

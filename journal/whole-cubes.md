# Keeping each copy of a cube whole

## The problem

A cube's second copy lay in six stripes. With a tenth of the machines slow, a cube that left a slow node usually met another in one of its stripes, so [a slice could not avoid them](keeping-away-from-slow-nodes.md#what-stands-in-the-way).
A moved cube was also six messages, and could not be a piece. [The design](the-next-data-path.md) has the simulated gain of one stripe.

## Who is the partner

The first rule drew each cube's second holder by lot, as a stripe's was. A scan has few cubes, so its shares became lumpy, and two tests of repair on nearly full nodes failed. One scan overfilled a node before anything had died.
Second copies are now dealt in turn, as first copies are. In each round every node of a cell is the partner of one other, and in the next round of another. The lot is left for a partner that is absent or in the same rack, so a change of nodes still moves only their copies.

`cubes_balance` gives these for the fullest node over the mean. Each is one archive.

| Nodes, racks, scans | Six stripes | Whole, by lot | Whole, in turn |
|---|---|---|---|
| 10, 5, 1 | 1.10 | 1.26 | 1.07 |
| 5, none, 10 | 1.02 | 1.05 | 1.01 |
| 15, 5, 100 | 1.01 | 1.02 | 1.01 |
| 60, 2 at random, 200 | 1.27 | Not run | 1.31 |
| 240, 12, 600 | 1.07 | 1.10 | 1.08 |

A node shares extents with as many others as before, 13.6 in the last row, so the odds of loss stay. The copies of a node that leaves still go by lot, and now in whole cubes. So one scan's repair is less even, and an archive's is within the same 12%.

## Earlier clients

A client of 0.7.2 computes holders for itself, and no layout that it can read gives a cube one second holder.

| Option | Why not |
|---|---|
| A field that it skips | It would ask the wrong second holder for five extents in six, and only when a node is slow or dead |
| Write the format a release later | The gain would wait for that release |
| Always refuse with `not_found`, which makes it drop an open version | Its backup takes that for a removal |

So it is refused with a message. A later version is whole only if the one before is. A name that was removed and is stored again is striped too, since its earlier format is forgotten.
This was meant to keep whole cubes from any name that it could have open, but [a rename or an undo brings them there](bugs/old-gateway-served-a-removed-scan.md). So past version 1 the refusal is `not_found` after all.

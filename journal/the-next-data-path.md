# The next data path

This is a design, written before it was built. [Cubes on the wire](cubes-on-the-wire.md) and [whole second copies](whole-cubes.md) came of it. [Stand-ins lost their trials](stand-ins.md), so deals and loans stay.

## The problem

Slow nodes, dead racks and crowds all come to this: the nodes that may cut a cube cannot do so in time. Today five rules meet it: a client's own weights, the shared lag, hedges, declines for popularity, and deals with loans.
A slice is also 8,000 tokens where it has about 100 cubes.

## What the measurements allow

| Fact | From | So |
|---|---|---|
| A slow machine is short of CPU for messages, and stays slow with a quarter of the bytes | [Real machines](what-a-slow-machine-is.md) | Relief must take a node out of a slice altogether. Giving it less is not enough |
| With a tenth slow, a slice has about six stripes whose holders are both slow | Counted, and [seen](keeping-away-from-slow-nodes.md#what-stands-in-the-way) | It needs a third place, or fewer pairs of holders |
| An extent is 55 tiles' bytes, and stays in view for 18 frames | The benchmark's traces | For one viewer, a loan *triples* what the holder sends. It pays from about three viewers, or when the viewer comes back |
| A stand-in that borrowed on demand left 34% of slices late | One real run, and 70% in simulation | No slice may wait for a copy to be made |
| All clients that moved to a cold node at once caused the late slices of an earlier trial | Real machines | A place gets load only for what it already has |
| With a rack dead, one slow node that was the only holder left made a fifth of all slices late for 26 s | [240 machines](runs/the-full-size-with-shared-lags.md#a-dead-rack) | That node must send less, and popular cubes are where a copy achieves it |
| Pieces cost 0.65 of tiles to cut and 0.35 to merge, but for stripes 0.9 and 1.25 | [The kernel's benchmark](pieces.md) | A moved cube should stay whole |

## One rule

This part [was built, and lost its trials](stand-ins.md). So nothing has been deleted.

**A cube has an ordered list of places, the same for every client. A client asks the first of them whose weight is good, and the next when the job is overdue.**

The places are the cube's holders, and then its *stand-ins*. Those come from a rendezvous hash of the version and the cube, over the stripe group's nodes outside the cube's cell.
So nothing has to be agreed or stored. A place's weight is its node's shared lag, which already covers slow hosts, full links and crowds. A dead node's is 0.

A stand-in has *disposable copies*, on its disks. It fills them in the background, behind tiles on every link, and answers only from what it has. For the rest it declines at once, and the client asks a holder.
So it is warm before it gets load, cell by cell, and a loan is never on a slice's path.

A client asks a stand-in to fill a cube when all of its earlier places have a poor weight. It sends that as a read-ahead, and goes on asking the holders. The stand-in counts those requests, and fetches a cube once they have cost the
holders as many bytes as the copy would. That is the rule of renting or buying, so it never more than doubles a holder's bytes. A crowd gets there within a frame, and a lone viewer after about 55 frames of one extent.
If a crowd makes the first stand-in lag too, the same rule fills the second. Each client's own lot then splits the crowd among the places.

The copies are bounded, give way to real data, and are in no index that an audit, a repair or an export reads. They are named by the version's id, so they cannot mix versions. A stand-in checks the token and the name as a holder does, and forgets a version when
it is removed. A job is `unavailable` by its holders alone, as now.

**This does little for a lone viewer beside two slow holders**, since that viewer moves on before the copy pays. Two things help there:

1. **New layouts keep a cube's second copy whole, on one node.** A slice then has one cube with two slow holders in place of six stripes, a moved cube is one message in place of six, and it can be a piece.
   Different cubes have different partners, so a dead node's work and its repair are still spread over its cell. Stripes were for crowds, which stand-ins take over. Old layouts keep theirs.
2. `settings --copies 3`, for sites whose machines are often slow.

The simulator gives these for the first, with `--nodes 60 --viewers 100 --slow-machines 1.3 --link 280e6` and seeds 11 to 13. The switch is in 95985195. Cells are the p90 and p99 in ms.

| Stripes | Two copies | Three | Two, and a rack dies | Messages a slice |
|---|---|---|---|---|
| 6 | 32/53, 29/45, 34/54 | 32/54, 28/47, 31/41 | 43/80, 39/97, 46/68 | 52, 50, 53 |
| 2 | 30/54, 28/42, 31/45 | | | 49, 48, 50 |
| 1 | 29/55, 28/43, 31/43 | 30/57, 28/45, 30/41 | 35/81, 31/83, 35/57 | 48, 47, 48 |

That is a small gain. But the simulator also sees little in a third copy, which took a quarter off the real p90, since its slow machines recover once relieved. So it shows that one stripe does no harm, and helps when a rack dies. Real machines must show the rest.

## The protocol

An ask names cubes, each with a set of cells, which is five bytes for a whole cube. The node lists the extents, reads them as one batch, and returns a piece for each cube. It waits a few ms for a whole cube, since two pieces cost twice the merge.
It declines cells, and not extents. The client keeps the cells that each cube still owes, so a hedge's duplicate is harmless, and the count of pixels still proves the slice whole.

Tiles stay for slabs, reformats, deep zooms, stripes and nodes of 0.7.2. A token becomes a cube, or one stripe of one, and lists its extents only if it is sent as tiles. Credit is counted in pixels, which are known before a node is asked.
A rendering's answer is also one for each cube, so it needs only another kind of piece.

## What it deletes

`Spread`, `Deal`, `Popularity`, `Leases`, the borrower's engine, the lenders and thresholds in an ask, and declines for popularity: about 650 lines, and their part of `routes.cpp`. A client's own cuts for lag and load should go too.
But without them one simulated seed of two collapsed, as the mean over 2 s is slow to meet a link that has filled. So the lag needs a quicker rise first.

## The order

1. Cubes on the wire, with today's routes.
2. The layout with whole second copies, by turns on 60 machines.
3. Stand-ins with copies on disk, beside loans. Compare them on a crowd, and then delete loans.

## Not chosen

| Option | Why not |
|---|---|
| The controller publishes who is slow | It would be on the path of every slice's routing, and sees neither links nor clients |
| Stand-ins borrow on demand | Measured above |
| Copy every scan that is opened | 400 viewers who open a scan a minute would move 33 GB/s, and their tiles are 26 |
| Wider cells | They double to quadruple the odds of loss, and leave two holders |

# The sixth node moved nearly four times its share

**Found by** a model acting as a tester, who grew a cluster of three nodes one at a time.

**Cause.** A scan's cubes were dealt again whenever its nodes had doubled. That keeps cells near their size, but under 24 nodes there is only one cell.

**Fix.** Growth deals them again only if it also gives more cells.

**Still open.** That move stays, since larger cells would raise the odds of loss. It is a known issue, and `Layouts.TheNodeThatFillsAnotherCellMovesOnlyItsShare` is expected to fail.

Both ways out were measured later, on the placement of a scan of 3,000³ voxels that grew from 12 nodes. Without the deal, a node shares data with 23 others at 24 nodes and 57 at 96, and not with 11. The odds of loss are calculated from that number.
A gentler split does not help either. The best division of those 24 nodes into two cells that a search found still moves 24% of all copies, where the new node's share is 4%.
So one node cannot both move only its share and keep cells small. Spreading the split over many additions would need a new layout format.

**Test.** `Layouts.CubesAreDealtAgainOnlyWhenTheNodesHaveDoubledAndFillAnotherCell` replaces a test that asserted the deal at eight nodes. It was not run without the fix.

**Cost.** Until `microtome rebalance` is run, the cubes of such a scan are spread by hashing, and so less evenly. The effect on slices was not measured.

A second model grew clusters with four scans from 3 nodes to 9 and 12, in three racks. Every extent's copies stayed in different racks, and the fullest node held at most 20% over the mean.

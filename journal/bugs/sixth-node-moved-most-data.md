# The sixth node moved nearly four times its share

**Found by** a model acting as a tester, who grew a cluster of three nodes one at a time.

**Cause.** A scan's cubes were dealt again whenever its nodes had doubled. That keeps cells near their size, but under 24 nodes there is only one cell.

**Fix.** Growth deals them again only if it also gives more cells.

**Still open.** That move stays, since larger cells would raise the odds of loss. It is a known issue, and `Layouts.TheNodeThatFillsAnotherCellMovesOnlyItsShare` is expected to fail.

**Test.** `Layouts.CubesAreDealtAgainOnlyWhenTheNodesHaveDoubledAndFillAnotherCell` replaces a test that asserted the deal at eight nodes. It was not run without the fix.

**Cost.** Until `microtome rebalance` is run, the cubes of such a scan are spread by hashing, and so less evenly. The effect on slices was not measured.

A second model grew clusters with four scans from 3 nodes to 9 and 12, in three racks. Every extent's copies stayed in different racks, and the fullest node held at most 20% over the mean.

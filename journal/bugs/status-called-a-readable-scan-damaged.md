# `status` called a readable scan damaged across a split

**Found by** a model as tester. A firewall parted two nodes from four, and clients reached all six. An export was whole, while `status` listed the scan as damaged, so `restore` would have replaced it.

**Cause.** A report is made by one node, and none reached both sides.

**Fix.** If nodes that the best report calls silent answer the client, it asks every node what it holds of each listed scan. A scan whose extents it can all read leaves the lists, and the split is named as the problem. Merging two reports was not enough, since neither says which extents it misses.

**Test.** `Status.CallsNoScanDamagedThatClientsReadAcrossASplit`, which was an expected failure. It also kills the two nodes, and then expects damage.

**Cost.** Up to 5 s more during a split. Scans that do not fit in that time stay listed, and so do all while the cut-off nodes run an earlier release. The metrics still show the controller's view.

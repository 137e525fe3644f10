# Six nodes with one draining did not outlast two failures

**Found by** a model as tester. On 0.7.0 we drained one of six nodes and killed two others. Nothing could be listed.

**Cause.** A draining node no longer counted towards the six that get five voters. So the catalog shrank to three, though the cluster still had six nodes.

**Fix.** A node counts until it is forgotten. The five voters run on the five nodes that stay.

**Test.** `Voters.ADrainingNodeCountsTowardsSix`, which fails without the fix. On real nodes, a listing, an open and an ingest now work after the two kills.

**Cost.** Such a drain moves a voter, and two more leave when the node is forgotten.

**Still open.** After a full restart without two nodes, that cluster stays closed until one returns. To do without two, each commit record needs four copies outside them, and the draining node would have to keep some. Its drain could then never end.
`Drain.OfOneOfSixStillOpensWithoutTwoAfterAFullRestart` is expected to fail.

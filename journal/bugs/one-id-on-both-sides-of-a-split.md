# Both sides of a forced split gave the same node id

**Found by** a model, from reading, and then shown on real nodes. Three of six nodes were off while a machine joined. Then only those three ran, an operator reset and rebuilt the catalog by force, and another machine joined. Both became node 6.

**What it costs.** When all ran again, one of the two exited as a clone. The scans of both sides were whole, and that machine joined again with its disks, under a new id.

**Cause.** Neither side can hear of the other's ids, and each takes the next.

**Why it first stayed.** Version numbers jump to the time when nodes are given up. Ids cannot, since an id decides a node's stripe group, and a node far from the others would be alone in its group. A short jump only moves the clash to a later join,
and both sides may make it. So no fix was built.

**Fix.** The jump need be neither short nor even. A catalog that has yet to give an id, and finds two or more nodes silent, skips between an eighth and a quarter of what is left of the stripe group: about 31 to 63 ids in a small cluster.
The side with the old quorum reaches those only after as many joins. A new cluster never skips, since its quorum leaves at most one first node silent.

**Cost.** After a reset beside two silent nodes that are not forgotten, new nodes get such ids, and the cluster begins its second stripe group that much sooner.

**If both sides reset,** they at first drew their gaps at random, and met about once in 32 times. But two sides never share a node. So the gap now comes from the lowest id that answers, among the first 16 nodes.
Its bits are reversed, so that in a cluster of up to eight nodes the sides begin at least four ids apart (`Enrolment.TwoNewCatalogsBeginWithDifferentIds`).

**What is left.** A side on which more machines join runs into the other's ids. No rule can exclude that while an id's number is its group: sides that cannot talk would need ranges of their own, each as long as any number of joins, within one group of 256.
A side with none of the first 16 nodes still draws. `KnownIssues.TwoNewCatalogsNeverGiveOneId` is expected to fail.

Two more designs were worked through by a model, and not built:

| Design | Why not |
|---|---|
| Each side counts in steps of 16, from a remainder of its own | Two sides that both reset then never meet. But after any reset beside two dead nodes, about 13 joins would use up the stripe group, and the cluster would be divided for good. That is likelier and worse than one machine that must join again |
| The id's high bits name the reset and its lowest node, and the group ignores them | This does exclude every clash between sides that have one of the first 16 nodes. But earlier releases would put such nodes in a group of their own, and could not repair onto them. It needs a new format level, which ends the way back. It is the fix to make with the next level |

**Test.** `test_the_sides_of_a_forced_split_give_different_ids`, which on 0.7.0 was expected to fail.

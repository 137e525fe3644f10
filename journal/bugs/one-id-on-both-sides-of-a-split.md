# Both sides of a forced split gave the same node id

**Found by** a model, from reading, and then shown on real nodes. Three of six nodes were off while a machine joined. Then only those three ran, an operator reset and rebuilt the catalog by force, and another machine joined. Both became node 6.

**What it costs.** When all ran again, one of the two exited as a clone. The scans of both sides were whole, and that machine joined again with its disks, under a new id.

**Cause.** Neither side can hear of the other's ids, and each takes the next.

**Why it first stayed.** Version numbers jump to the time when nodes are given up. Ids cannot, since an id decides a node's stripe group, and a node far from the others would be alone in its group. A short jump only moves the clash to a later join,
and both sides may make it. So no fix was built.

**Fix.** The jump need be neither short nor even. A catalog that has yet to give an id, and finds two or more nodes silent, skips between an eighth and a quarter of what is left of the stripe group: about 31 to 63 ids in a small cluster.
The side with the old quorum reaches those only after as many joins. A new cluster never skips, since its quorum leaves at most one first node silent.

**Cost.** After a reset beside two silent nodes that are not forgotten, new nodes get such ids, and the cluster begins its second stripe group that much sooner.

**What is left.** If both sides reset, they draw the same id about once in 32 times, and more often if several machines join on each. No rule can exclude that: sides that cannot talk would need ranges of their own, and 256 ids do not give one to every part of a cluster.

**Test.** `test_the_sides_of_a_forced_split_give_different_ids`, which on 0.7.0 was expected to fail.

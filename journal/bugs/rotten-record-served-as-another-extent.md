# A rotten record under a lost index was served as another extent

**Found by** a model as tester, before the fix that caused it was released. On four running nodes, a sector under one index was unreadable, and two bits were flipped in each of about 40 records. Reads gave 240,000 to 610,000 wrong voxels, also after repair had ended. Release 0.7.0 gave none, and nor did a run with a readable index.
The bits were chosen to make each checksum fit another extent of the node. By calculation, random rot does that once in four billion times for each of the node's extents within 16,384 of its neighbours.

**Cause.** A [record that is found without its index](../records-without-an-index.md) gets its number from its checksum, which then confirms nothing. The entry counted like any other, so it hid the extent's true record if it lay later in the file or in a newer segment.
Repair may read a node's own copy at risk, and then stores it with a new checksum.

**Fix.** Entries of a searched segment come after all others, and two of them that claim one extent are both dropped.

**Test.** `LostIndex.NeitherOfTwoRecordsThatFitOneExtentIsServed` and `LostIndex.ARottenRecordDoesNotHideACopyThatAnIndexLists`. Both returned wrong bytes without the fix. The tester's case now gives exact voxels.

**Cost.** A rotten record that fits another extent costs that extent's copy too. So does a true duplicate, if both of its segments have lost their indexes.

**What remains.** The rule needs the true record to be readable on that node. For each extent whose record is not, a rotten record still has a chance of one in four billion to pass for it. The design page has the numbers.

**Wrong guesses.** The first idea was to require that a number lie between its neighbours'. A real segment of a scan of about 1,100 extents had jumps of up to 900 in both directions, so that would have lost many sound records.

# A catalog member was deleted if it could not be set aside

**Found by** a model as tester. It was found by reading, and then shown in a unit test.

**Cause.** Taking a seat removed whatever was in `catalog/`. That is meant to be empty by then, but the rename to `catalog.old` ignored its errors, and a failed look at the folder counted as its absence.

**Fix.** Taking a seat renames the folder, and fails if it cannot. If the last `catalog.old` cannot be removed, the folder gets the name `catalog.old-TIME`, so that the node can still vote.

**Test.** `Member.ALogThatIsInTheWayOfASeatIsSetAside`.

**Cost.** None that was measured.

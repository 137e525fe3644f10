# A catalog member was deleted if it could not be set aside

**Found by** a model as tester. It was found by reading, and then shown in a unit test.

**Cause.** Taking a seat removed whatever was in `catalog/`. That is meant to be empty by then, but the rename to `catalog.old` ignored its errors, and a failed look at the folder counted as its absence.

**Fix.** Taking a seat renames the folder, and fails if it cannot.

**Test.** `Member.ALogThatIsInTheWayOfASeatIsSetAside`, which fails without the fix.

**Cost.** A node that cannot remove its last `catalog.old` takes no further seat until an operator does, as its log says. We first gave the folder another name then, but a purge would have overlooked it.

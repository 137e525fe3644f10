# `status --check` passed while a rack had three of five voters

**Found by** a model as tester. It was a lead from reading the code. It holds for three racks of four, one and one nodes, and for any two racks.

**Cause.** Crowded voters were a problem only if one of them could move.

**Fix.** A rack without which the catalog has no quorum is a problem if there are three racks or more. With two racks nothing can mend it, so it is a warning.

**Test.** `Voters.HealthNamesARackThatHasMostOfThemThoughNoneCanMove`. It reads new fields, so it could not be run on the earlier code.

**Cost.** Such a cluster fails the check until another rack gets a node.

**What failed.** At first it was one of the catalog's `problems`. A test rightly expects none of those once no move is left.

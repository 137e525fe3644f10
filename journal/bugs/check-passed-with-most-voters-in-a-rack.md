# `status --check` passed while a rack had three of five voters

**Found by** a model as tester. It was a lead from reading the code. It holds for three racks of four, one and one nodes, and for any two racks.

**Cause.** Crowded voters were a problem only if one of them could move.

**Fix.** A rack without which the catalog has no quorum is a problem if the guarantees say that it may be missing: there are three racks or more, and four nodes outside it. Otherwise only more machines can mend it, so it is a warning.

**Test.** `Voters.HealthNamesARackThatHasMostOfThemThoughNoneCanMove`. It reads new fields, so it could not be run on the earlier code.

**Cost.** Such a cluster fails the check until a voter has moved.

**What failed.** At first it was one of the catalog's `problems`. A test rightly expects none of those once no move is left.

Then it was a problem with any three racks. A model as tester saw that racks of four, one and one nodes failed the check for good, though the manual's upgrade waits for it to pass.

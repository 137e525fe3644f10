# A scan that release 0.3.0 had abandoned was freed as if it had been removed

**Found by** a model as tester, while it checked [the argument for another deletion](a-later-stamp-undoes-a-removal.md). It was shown in the simulation, with commit records cut down to the form of 0.3.0, and not with that release's program.
Two of three machines went back to a snapshot, and abandoned an ingest that had been acknowledged. The third machine came back after the upgrade, and its copies were deleted.

**Cause.** An abandoned ingest is freed only if no holder has a record of its commit. That check was skipped for an id whose number was not 0, and an unknown number compared as not 0. Release 0.3.0 stored no numbers.

**Fix.** An id without a number gets the check too. If a holder has a record, the data stays. It is reported as unaccounted, or gets a name as a rival does once no record lists it.

**Test.** `LateWitness.LosesNoVersionThatRelease03Abandoned`, which failed before the fix.

**Cost.** Old disks can bring back data that 0.3.0 really had removed or replaced, if the name also had an abandoned ingest or 32 versions. It then waits for an operator, who can discard it but has no command to give it a name.
A plain upgrade frees as before, since the orders of 0.3.0 have their numbers.

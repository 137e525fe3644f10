# A writer gave up just before the space came

**Found by** a model acting as a tester of [the fix that makes a writer wait for room](estimate-of-an-ingest-ended-undo.md). Three small nodes held a deleted scan, and the next ingest needed its room.
Most such ingests either dropped a node, and left 169, 0 and 169 MB, or started again after 10 s. Release 0.6.0 took two seconds and filled the nodes evenly. No release had this bug.

**Cause.** The writer looked at the disks once, when the controller answered. But a removed segment's file is closed in the background, and only then are its blocks freed.
The first guess was that waiting writers had taken all the threads that free a version. A trace of the system calls showed the look during the close.

**Fix.** For 5 s after a version was removed, a writer with no room keeps looking. Waiting for the close alone would not do on a file system that frees blocks later still.

**Test.** `Damage.AWriterWaitsUntilTheSpaceOfARemovedVersionIsFree` failed before the fix.

**Cost.** A node that stays full after a removal refuses a write up to 5 s later.

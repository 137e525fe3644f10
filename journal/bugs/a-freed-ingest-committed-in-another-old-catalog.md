# An ingest that a rebuild had freed could commit in another old catalog

**Found by** us, in simulation. Seed 815 of the schedules with drafts freed a copy that an acknowledged version needed. It was not shown on real nodes. It takes a rebuild, then a return of the catalog to a copy from just before it, and all while one ingest is between confirming its copies and its commit, or while a node is slow to free.

**Cause.** An ingest's end must change its name's commit record before any data goes, since only that shows an older catalog to be behind. `abandon` does so. A rebuild ends the pending ingests of stale names too, but cannot change those names yet, and so only ordered the data freed. A copy of the catalog that still had the ingest as pending then looked current.

**Fix.** The job that frees an uncommitted ingest first gives the name a new stamp, unless the commit record lists that ingest already. So the rule holds where the freeing is done, whoever gave the order. We did not add the id to the list of ended ones. The ingest may have committed long ago, and the list would then say that it never had.

**Test.** `RollBack.AnIngestThatARebuildHasFreedCannotCommitInAnotherOldCatalog`. Without the fix the commit succeeds with no extent on any node.

**Cost.** One more change of the name for each such ingest, and for each retry while a running node fails to free it.

See [how these seeds were found](../runs/seeds-past-the-tests.md).

# The simulator's check of space overlooks a row that rots

This is open. The check is wrong, and the system does what it promises.

**Found by** a model that ran more seeds of the simulator. Seed 3526 of `Simulation.RandomSchedulesKeepEveryInvariant`, at commit 13543eec, broke `space_is_reclaimed`: one version stayed. Later commits deal that seed anew.

**Cause.** An ingest's commit had reached the catalog and no node, so it had not been confirmed. Its row then rotted on one member, and the name was rebuilt from the nodes' commit records, without that commit. No record said that the version had ended. Such data is never freed on a guess: `status` lists it as unaccounted for, and the operator discards it. `check_space` plays that operator only after a catalog was replaced or rolled back, and not after a row has rotted.

**What we tried.** We let the check play the operator whenever the catalog had been found behind. The seed then passed, with one version listed and freed. We did not keep that, since it would also excuse data that a needless rebuild leaves. The condition should be that a row was made to rot, and a weaker check needs a second reader.

**Test.** `KnownIssues.TheDataOfACommitWhoseRowRotsIsFreedUnaided`, which is expected to fail. It also shows that `status` lists the data, and that the operator's command frees it.

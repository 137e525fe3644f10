# An unfinished change in a catalog's backup outranks a later one

**Found by** the simulator, in seed 3,180 of `Simulation.RandomSchedulesKeepEveryInvariant`, and traced by a model. It is open, and has not been tried on real nodes.

1. A correction was written to the catalog as version 4 of "b", and reached no node. A backup of the catalog caught it.
2. The catalog was lost, and was rebuilt at version 3. An ingest was acknowledged as version 4.
3. The backup was restored. Its correction became version 4 of "b", and the ingest's scan reappeared as `b~` and its id.

So one number showed two scans. The voxels of both were kept.

**Cause.** A row that has yet to be replicated is sent to the nodes if it outranks what they hold. Its stamp is normally the earlier, so the catalog is found to be behind. Here the name's stamps had come from a fast clock. Both changes were stamped one past version 3, and the correction's layout epoch broke the tie. A fast clock that stamps the correction itself does the same. The rule for void commit records covers such a change only if it is found on nodes, and not if it is found in the catalog.

**Options.** None was built.

| Option | Why not yet |
|---|---|
| Refuse a row that cannot follow what the nodes hold | A rebuild writes just such rows on purpose, to outrank void commit records, and they would be refused for ever |
| Let a node answer `differs` for an equal stamp and serial | It covers only the tie. And a node that answers so is counted as holding the new rank |
| Keep in the row the rank that it was made to follow. If a rank between the two took effect, the catalog is behind | This is probably the fix. It changes the path of every commit, so it needs wide seeds and a tester |

**Test.** `KnownIssues.AnUnfinishedChangeInABackupOutranksNoLaterOneThoughItsClockWasFast` is expected to fail. It also checks that the same story passes with right clocks, and that the ingest's scan keeps a name.

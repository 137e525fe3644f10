# An unfinished change in a catalog's backup outranks a later one

**Found by** the simulator, in seed 3,180 of `Simulation.RandomSchedulesKeepEveryInvariant`, and traced by a model. It has not been tried on real nodes.

1. A correction was written to the catalog as version 4 of "b", and reached no node. A backup of the catalog caught it.
2. The catalog was lost, and was rebuilt at version 3. An ingest was acknowledged as version 4.
3. The backup was restored. Its correction became version 4 of "b", and the ingest's scan reappeared as `b~` and its id.

So one number showed two scans. The voxels of both were kept.

**Cause.** A row that has yet to be replicated is sent to the nodes if it outranks what they hold. Its stamp is normally the earlier, so the catalog is found to be behind. Here the name's stamps had come from a fast clock. Both changes were stamped one past version 3, and the correction's layout epoch broke the tie. A fast clock that stamps the correction itself does the same. The rule for void commit records covers such a change only if it is found on nodes, and not if it is found in the catalog.

**Fix.** Until a row is marked, it keeps the rank that it was made to follow, as `follows`. A reader asks the nodes before it sends such a row. If the newest rank that they hold lies between the two, and can have followed the older, the row is dropped and the name is rebuilt. Nobody was told of the dropped change. A row that a rebuild writes to outrank a void commit record has no `follows`, and nor has a rival's. Earlier releases ignore the field, so it needs no format level.

| Other option | Why not |
|---|---|
| Refuse a row that cannot follow what the nodes hold | A rebuild writes just such rows on purpose, to outrank void commit records, and they would be refused for ever |
| Let a node answer `differs` for an equal stamp and serial | It covers only the tie. And a node that answers so is counted as holding the new rank |

**Test.** `UnfinishedChanges.OneInABackupOutranksNoLaterOneThoughItsClockWasFast` catches a correction, an ingest, a purge and a rename. It and `NorDoesTheFirstIngestOfAName` failed without the fix. `OneThatNothingOvertookIsFinished` is their control. Seed 3,180 shows nothing either way, since other changes had dealt its schedule anew.

**Cost.** An unmarked row is about 45 bytes longer. No call is added.

**Still open.** A row that a release up to 0.7.1 wrote has no `follows`, and a node of such a release does not look at it. `KnownIssues.AnEarlierReleasesUnfinishedChangeOutranksNoLaterOneThoughItsClockWasFast` shows the first. By reading, the check also misses the later change if the unfinished one is the newest rank that the reader hears: when it had reached one node, or when so many nodes are silent that the controller answers for them. Those two have no test.

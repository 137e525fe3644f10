# An open waited out a restarted catalog's first election, and then failed

**Found by** a model, while looking for other ways to [the late refusal that CI saw](a-refusal-waited-for-the-catalog-that-gave-it.md). In simulation, an open failed after 2.75 s.

**Cause.** Opens wait for a catalog whose voters have just voted, so that one dead voter and a tie cause no error. After a full restart that wait is a gamble: the catalog may have been lost or rolled back, and says so only once it has a leader. The error then comes late.

**Fix.** A node tells of the quorum that it sees only if it has heard a controller since it started, and the last word was not that the catalog is behind. A cluster that is starting is an outage, and is reported in time.

**Test.** `SlowCatalog.IsNotAwaitedThroughItsFirstElection`, which failed without the fix.

**Cost.** An open during a full restart can fail at 1.6 s where it would have succeeded a little later.

**Passed over.** Requiring a catalog that had been proven would have ended the wait for the minute or more in which a new controller loads a million scans, which is just when the catalog is slow.

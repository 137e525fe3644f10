# A new catalog's election put off a refusal

**Found by** [a check of cubes](../runs/a-check-of-cubes.md), where opens failed after up to 3.2 s while nodes returned to an old catalog. A model that had written none of the code traced it.

**Cause.** We logged each turn of `hedge` in the late opens, beside the nodes' logs. A returning voter showed that the catalog had gone back, so the nodes founded an empty one.
The nodes that had been running took its members' vote and progress for signs of life, and said so in their hellos. Clients waited for that quorum, which could only answer that the catalog must be rebuilt.
Nodes that have just started promise no catalog, for this very reason. Nodes that had run on did not know that they were in the same state.

**A wrong guess.** Twelve clients and that fault alone gave 702 failed opens and no late one. The catalog is founded anew only if its voters have changed since the old copy, which takes other faults first.

**Fix.** A node starts again when it learns that its catalog has been replaced. As after a restart, that ends when a controller begins to say that the catalog is proven, or after 30 s.
The old controller can go on saying so for a second or two, so only a change in that word counts.

Nine nodes with TLS and twelve clients shared five busy cores. Three of the five voters lost their catalog and restarted, six times in a run. The runs were by turns.

| | Failed opens | Over 2 s | The latest, s |
|---|---|---|---|
| Before | 67, 97, 164 | 31, 23, 59 | 2.59, 2.90, 3.36 |
| After | 72, 115, 129 | 0, 3, 5 | 1.60, 2.05, 2.12 |

**Test.** `Rush.AndAnElectionOfACatalogFoundedAnewDoNotPutOffItsRefusal`. Without the fix, that open waits for 2.8 s.

**Still open.** We did not trace the eight that remain. The other late opens that we traced, of up to 2.7 s, had one cause. Ten nodes were restarting with TLS, and each waited for a core about ten times as long as it ran.
All that a client had heard were starting, but one more kept saying that its handshake was queued. That node might have had a quorum, so it was [awaited as a busy one is](a-restart-with-tls-put-off-an-open.md).

# An open went on waiting for a catalog that had refused it

**Found by** CI, which refused cc06791d for it. In `test_the_promises_hold_from_outside`, a slice through the gateway failed after 2.63 s with "the catalog is empty or older than the nodes' commit records", while the catalog had been rolled back. The test was right and the system wrong. A tester, which was a model, had once seen a refusal after 2.54 s, and we had left that as a lead.

**Cause.** An open waits past its 1.6 s while a node says that it has just seen the catalog's quorum, since a slow catalog is no outage. That moved the deadline to 1.4 s after the last sighting, and nothing moved it back. So an open that met one slow read, 1.25 s in, asked again and again until 2.65 s, though the catalog was by then answering at once that it needed a rebuild. What one open had seen also moved the deadlines of all the others in its process. CI kept no history, so this is the cause that we could reproduce, and not a trace of that run.

**Fix.** The wait for a slow catalog is kept apart from the request's own deadline. Once any node has answered that the catalog is behind, only the deadline counts: that answer was read from the catalog, and holds on every node. Clients know it by its text, which nodes of 0.6.0 send too.

**Test.** `SlowCatalog.IsNotAwaitedOnceItHasRefusedTheOpen` took up to 3.0 s without the fix, and `SlowCatalog.ThatAnotherOpenMeetsPutsOffNoRefusal` 2.5 s.

**Cost.** An open that would have outlasted a rebuild by chance, between 1.6 and 3 s, now fails on time.

**What failed.** We first took any excuse from a node that had seen a quorum for a final one. `Directory.ACommandOutlastsATiedElection` then failed, and rightly: a node can also give up on a read for reasons that pass, and the next try succeeds. Allowing such a request 1.8 s failed it less often, which would only have been luck. A few real runs of the test did not show the bug; reading the loop did.

After the rollback, `up` took 20 s in 5 of 39 runs, as it must have in CI, which dealt only three faults. That was another matter: the five members had been copied at different moments, so that Raft could not join one of their logs. The other four served, `status` named the fifth, and in the one run that we followed it was replaced within 33 s.

# An ingest waited 40 s of its minute

**Found by** a model as tester. It read that the start and the end of an ingest wait 40 s for nodes that they need, where the manual says a minute.

**Cause.** Only the upload had the limit of 60 s. The other steps shared one that was chosen for an election.

**Fix.** All steps share one limit, of 60 s.

**Test.** `Drafts.AnIngestWaitsAMinuteForNodesThatItNeeds`. Seen to fail without the fix.

**Cost.** An ingest that cannot go on fails 20 s later.

# An ingest that sent nothing freed deleted scans and drafts

**Found by** a model acting as a tester. On nodes that were 3% full, an ingest of a large, nearly empty mask was refused. By then every deleted version
had been freed, and so had the finished share of another scan.

**Cause.** `ingest.begin` had room freed for three times the raw size, before the client's own checks and whatever the compression.

**Fix.** Nothing is freed for an estimate. The controller already frees deleted versions when a node has under a tenth free. A writer can be faster than the
heartbeats, so one that finds every disk full now asks the controller, waits, and looks again. The controller measures the room itself, and ignores the
estimates that nodes of 0.6.0 send.

Retrying the batch in the node's ingest service was considered first. But a writer that has failed must stay failed, or it could seal with a gap, so the wait is inside it.

**Test.** `Undo.GivesUpTheOldestVersionsWhenANodeNeedsTheRoom` asserted the old behaviour, and in its new form failed before the fix.
`Damage.AWriterThatFillsTheDisksWaitsForRoom` covers the wait.

**Cost.** An ingest into a nearly full cluster pauses when a node fills, for up to 15 s each time, and no longer at its start.

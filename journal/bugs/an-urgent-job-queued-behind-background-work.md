# A look ahead queued behind the read that it was to watch

**Found by** a model as tester. On 24 nodes with slow disks, statistics of a damaged scan failed after 5.1 s, and an export after 1.6 s. An export was as late when its jobs shared one `OpenVersion`.

**Cause.** Jobs that wait to begin are kept in queues by user, pacer, view and the address of their list of nodes, and only the first of a queue can begin. The look ahead's fetch is not background work, but it had the same key as the read's blocks, which are. So it stood behind all of them. An export escaped by accident, since each of its jobs had a list of its own.

**Fix.** Background work has queues of its own. The export's needless copy of the version is gone.

**Test.** `Gather.BackgroundWorkThatHasYetToBeginHoldsUpNoOtherJobOfItsScan` failed without the fix. The older test beside it starts only four background jobs, which all begin. The tester's case took 4.9 s on 0.7.1, and takes 1.6 s now (one run each).

**Cost.** None that was measured.

The trace had shown only that the fetch started in time and ended late, so the first suspects were the search for copies and the credit. The clue was that a copy of an equal object changed the outcome: something had to be comparing addresses.

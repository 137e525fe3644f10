# A long read's look-ahead waited behind the read itself

**Found by** our own new test of long reads. On slow disks, a damaged scan's statistics, exports and indexing failed after 2 to 28 s. We loosened that test three times before we traced it.

**Cause.** The fetch that confirms a loss is not background work, but a node took every ask for stored blobs as such. It waited for the session's room, which the read's older asks held, and then in the disk's bulk queue.

**Fix.** A node goes by the order's own flag. Blobs that are not background work have their own room, and are read like a slice's extents. Every client since 0.5.0 marks its bulk fetches.

**Test.** `TileSession.ABlobThatIsNotBackgroundWorkPassesThoseThatAre` failed without the fix. `test_an_extent_that_its_holders_lack_is_reported_in_time` has its 2 s back for all eight reads, which took 1.5 to 1.7 s under a load average of 70.

**Cost.** A session can read twice as many blobs at once. The node's limit of 256 is the same.

We first blamed Python's route through the gateway, which worked. Then we only let the fetch go first for the shared room. That mended exports and indexing, but not statistics: a sum frees its room and takes it again within one turn. We blamed low thread priority for that, until a run at real-time priority was as late.

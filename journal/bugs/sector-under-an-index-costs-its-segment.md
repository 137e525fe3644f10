# One sector under an index cost the whole segment

**Found by** a model as tester. Beside a dead node, one unreadable sector under a segment's index put 147 to 173 of 822 extents out of reach. Under a blob it cost one.

**Cause.** Only the index said where records begin and whose they are, and it was read as a whole.

**Fix.** The readable blocks of the index place their records, and the rest are [found by their own bytes](../records-without-an-index.md). The tester's case now costs 1 extent of 822, the one that shares the sector.

**Test.** `LostIndex.*` and `FindRecords.TakesNoDamagedRecordForAnotherExtent`. They replace an expected failure whose blobs were arbitrary bytes, which no search can delimit. The tester's script failed before the fix, and the tests of what is found fail with the search switched off.

**Cost.** The first read of such a segment waits for up to 64 MiB of records to be read and searched. The store now links the blob decoder.

**Wrong guesses.** The first form also searched a file of which nothing can be read, one failing read after another. Two probes now come first: `LostIndex.AFileThatCannotBeReadAtAllIsNotSearched`. An earlier attempt gave up because a CRC can be solved for an extent at any length. It overlooked that a blob states its own length.

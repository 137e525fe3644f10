# Long reads of a damaged scan failed late

**Found by** a model as tester. Once two dead nodes counted as lost, an export ran for 20 to 25 s before it failed.

**Cause.** The look-ahead sought only silent holders, and the new layout names running ones. A gateway's download, and Python's indexing through it, had no look-ahead.

**Fix.** A read that will not end within a second asks the holders what they lack (`client/survey.h`). That is only a hint, since a spare may lie elsewhere, so a fetch of a sample decides. A download holds the same watch, and Python holds the route `watch` beside its pieces. A flag in the record would have needed a new format, and the controller's audit keeps only counts.

**Test.** `test_long_reads.py`. The tester's export now fails after 1.6 s.

**Cost.** A long read opens a second connection to each holder. Nodes of 0.6.0 give no hint. Through a gateway, indexing also fails if a part that it has already read goes out of reach.

The first version did nothing in a gateway, which the test showed: a new shared connection refuses a long frame until a token has been accepted. The first call is now short. Damage that no read or scrub has met is still found only in its turn.

On slow disks this was still late in 0.7.0, for [a cause in the nodes](a-look-ahead-waits-behind-its-read.md).

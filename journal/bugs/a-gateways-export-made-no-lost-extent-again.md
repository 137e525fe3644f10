# An export through a gateway did not make a lost extent again

**Found by** a model as tester, on 0.7.0. With both copies of one extent of level 1 spoilt, a direct export of that level was right, and one through a gateway failed as `unavailable`.

**Cause.** Only `BoxReader` makes an extent from the level below, and it ran only on a client. A gateway reads a download's bands as boxes.

**Fix.** `BoxReader` runs on any `ReadHost`, with the caller's token. A band of a reduced level that fails as `unavailable` goes to its `rebuild`.

The download's lookout could then no longer fail for every lost extent of the level. To stop it looking, as a direct export did, would have made its news of an outage late. So for both, silent holders of a reduced extent now count if the holders of an extent that it is made from are silent too.

**Test.** `test_an_export_makes_a_lost_extent_of_a_reduced_level_again`, whose gateway case had been an expected failure. It now has noise, scaling and a box.

**Cost.** Such a band is read one extent at a time. If running holders lack both a reduced extent and one that it is made from, a download then learnt so only when it got there, which [has since been fixed](a-reduced-export-told-a-loss-late.md).

**A mistake on the way.** The first version gave every fetch the read's own `OpenVersion`, where each had made a new one from the record. With 24 nodes, slow disks and a damaged scan, a direct export then failed after 3.8 to 4.2 s, and not after 1.6 s. Two builds that differed only in this showed it three times each on one cluster. We put the copy back without knowing why it mattered. The cause was [an older bug](an-urgent-job-queued-behind-background-work.md), and with that fixed the copy is gone.

# Repair wrote to a disk that gave nothing back, for ever

**Found by** a model acting as a tester. A disk served its label and no extent, old or new. It stayed `ok`, and repair wrote thousands of copies to it in a minute,
while up to 128 extents had one readable copy.

**Cause.** Failed reads only had the label read again, and an extent's hash always leads to the same disk.

**Fix.** A segment that is written beside a flawed segment of its version is a repair, and counts how many repairs in a row it ends. Each of its own flaws
weighs that much. At a weight of 8 the disk is `read-only`, `status` says why, and its data is copied off. So a disk that loses everything is found
in the first round, and one that loses a single extent again and again within eight.

A limit on all flaws was rejected: one scratch, or one overwritten file, would retire a disk that works, and a cluster of two disks could then never repair it.

**Test.** `Damage.ADiskThatLosesItsRepairsIsNoLongerWritten` failed before the fix.

**Cost.** The weight was at first kept only in memory, which [a restart undid](a-restart-put-a-bad-disk-back-in-use.md). A repair that nobody reads is found bad only by
the next retry of the old copy, or by the scrub.

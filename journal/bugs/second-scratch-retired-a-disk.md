# A second scratch retired a disk that worked

**Found by** a model acting as a tester of [the fix for disks that give nothing back](repair-wrote-back-to-an-unreadable-disk.md). It overwrote the start of a disk's segments, waited for the repair, and did so again.
The disk became `read-only`. With three copies on three disks, repair was then stuck. Release 0.6.0 repaired both. No release had this bug.

**Cause.** A segment that was written as a repair counted as one for as long as the node ran. So damage to it months later would have been taken for a failed repair.

**Fix.** Once the scrub has read the whole segment without a flaw, the repair has worked, and the segment counts as any other.

**Test.** `Damage.ARepairThatTheScrubHasReadBackIsAsAnyOtherData` failed before the fix.

**Cost.** None. Damage to eight of its extents before the scrub comes by still retires the disk, since nothing tells that from a failed repair.

# A restart put a disk that gives nothing back into use again

**Found by** a model as tester. It followed up the cost of [the fix for such disks](repair-wrote-back-to-an-unreadable-disk.md). After a restart of the node, or a short outage of the disk, the disk was `ok` again. New scans were acknowledged with one of their copies on it, and `status` did not name it.

**Cause.** The flaws outlasted both, but not the count that marks a segment as a repair. And a disk that had been retired no longer saved its flaws.

**Fix.** The count is kept with the flaws, and they are saved while the disk takes writes at all. Earlier releases pass over the new keys.

**Test.** `Damage.NorIsItAfterAnOutageOrARestart`, which we saw fail for both the outage and the restart.

**Cost.** A restart no longer clears a wrong verdict. The manual says how to. If the file of flaws cannot be read either, the disk is still used until it has lost another repair.

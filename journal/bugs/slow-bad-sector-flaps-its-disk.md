# A bad sector that was slow to fail hung its disk over and over

**Found by** a model as tester. A drive took 15 s to give up on one block, as hard disks do. The disk failed and returned every 15 s for the rest of the run, and repair moved scans off its node and back. Nothing was lost.

**Cause.** A disk that returns tries its failed reads again at once, and a hang has no back-off. So the node read the block before repair could replace it.

**Fix.** A read that is given up as hung still ends in the kernel, and its outcome says whether it was the cause. If it failed, the disk's queue fails the same read of the same file at once, for ten times as long as it took. The sector is then an ordinary bad one, whoever asks: a client, the scrub, a trim or the load of an index. The tester's case is mended 1 s after the disk's first return.

**Test.** `Damage.ABadSectorThatIsSlowToFailHangsItsDiskOnlyOnce`.

**Records.** A second tester put the sector under a record. The scrub's next pass came only after the bar had ended, so the scrub now waits for the disk and reads that record again: `Damage.TheScrubMendsARecordThatIsSlowToFailInTheSamePass`.

**Labels and notes.** A third tester put it under the label, which is read every 30 s since an idle disk's death is looked for. The hang took the disk out of use, and only a disk in use had its label written again, so it stayed failed for good.
Now a label or a note that cannot be read is written again as this process last read it, if the file has not changed since: `Damage.SoIsOneThatIsSlowToFail`, `.TheScrubWritesANoteAgainAsItWasLastRead` and `.ALabelThatWasNeverReadIsNotWrittenOver`. The tester's disk is back as soon as the read ends.
The note's test showed that the scrub waited only if somebody else had already seen the disk fail. It now goes by the read's own error.

**Indexes, and notes that were never read.** Nothing may write over those: the other copy of a note may be older, and a segment with an unread index is never freed on a guess. So in 0.4.0 the disk failed again whenever the bar had ended.
The harm was the hang and not the sector, which costs no more than any other bad one. A read that is slow to fail again is now barred for twice as long as before. A drive that takes 15 s then hangs 13 times in two weeks, and not every three minutes: `SlowSector.HangsItsDiskEverMoreRarely`.
The bar grows only if the disk has read other data in between, so a disk that was cut off for hours is not shunned for days: `SlowSector.ADiskThatWasCutOffForHoursIsReadAgainWithinMinutes`. A good read of that sector starts it afresh.
The first form grew a hundredfold. A model as tester pointed out that two outages which caught the same read would then bar an only copy for hours: `SlowSector.AReadThatThreeOutagesInARowHaveCaughtIsTriedAgainWithinTenMinutes`.

**Indexes, in 0.7.1.** A segment's records can now be [found without its index](../records-without-an-index.md), so no read of an index is needed any more. Once the same one has hung its disk twice, with good reads between, this process never tries it again.
A bar also covers the smaller reads of the index that lie within it. A blob in the same blocks is still tried. `SlowSector.UnderAnIndexHangsItsDiskOnlyTwice` counts 2 hangs in two weeks, where the same reads without the rule are the 13 above. It was not tried on a real slow drive.

**Still open.** Under a note that was never read, the hangs are rarer and do not end, which the last line of `SlowSector.HangsItsDiskEverMoreRarely` shows as an expected failure. Nothing can stand in for such a note, and a serial in its name would be a new format.
So it stays until it changes (`Damage.ANoteThatWasNeverReadIsNotWrittenOverAndItsOtherCopyServes`). A segment with a bad index keeps its space until its version ends, since a trim that deleted it unread would add a way to destroy stored bytes.

**Cost.** If a device hangs and then fails all that it had, those few reads are refused for up to 10 minutes, though it may have recovered. Each further hang in a row that catches the same read doubles that, so it is refused for about as long as it has been failing. Bars are kept in memory, so each restart of the node costs the hangs again. If two outages catch the same read of a sound index, repair writes that segment's extents again, and the duplicates are freed only after a restart.

**Rejected.** A back-off for hangs would condemn a whole disk for one sector. One for every read that timed out would punish those that only waited behind it.

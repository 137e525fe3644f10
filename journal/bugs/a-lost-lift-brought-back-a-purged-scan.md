# A purged scan stayed, protected and damaged, after its disks returned

**Found by** a model as tester, with random edits round `rebuild --force` on real nodes. An admin had lifted a protection and purged the scan, on nodes that were then given up. The rebuild brought back the protected scan. When the nodes returned it stayed, with most of its extents freed.

**Cause.** A lost removal was never repeated on a protected scan, in case the protection had been given since.

**Fix.** The protection holds only if the catalog has an edit that the tombstone lacks. Otherwise the lost history knew of it, and lifted it.

**Test.** `LostEdits.APurgeIsRepeatedThoughTheLiftBeforeItWasLostToo`, which failed without the fix.

**Cost.** None.

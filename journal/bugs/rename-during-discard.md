# A rename during a discard lost a live scan

**Found by** a model as tester. With over 1,024 names, `rebuild --discard-unmarked` counted a scan that was being renamed as
unaccounted, and fenced it. At its next change the scan was gone for good.

**Cause.** The names were read in pages, each at its own moment. A version that went from a later page to an earlier was in
neither.

**Fix.** The pass now also spares every id in the [log of renames](../following-renames.md) since it began, before any fence. If
the log has dropped any, nothing is discarded. Nodes of 0.6.0 write no such log, so the fence needs revision 4.

**Test.** `Renames.DuringADiscardLoseNoScan` renames between two pages.

**Cost.** A discard is refused during an upgrade from 0.6.0.

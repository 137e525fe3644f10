# One listing missed a renamed scan, or showed it twice

**Found by** a model as tester. Beside steady renames, 20 of 44 listings of 1,100 scans missed the scan, and so did 55 of 700
listings of one page.

**Cause.** Names are read at different moments. A listing that finished a rename read the old name again, and never the new one.

**Fix.** A node reads the [log of renames](../following-renames.md) after each page, and reads those names again. Those of earlier
pages come back as `revised`, which `add_page` applies.

**Test.** `Renames.BetweenThePagesOfAListingShowEachScanOnce` and `Renames.ThatNeverPauseShowEachScanOnce`.

**Cost.** Two more small reads of the catalog for a first page, and one for each later page. Two separate commands, the second
with `--after`, are still two listings.

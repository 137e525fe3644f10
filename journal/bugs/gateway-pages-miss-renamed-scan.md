# Python's listing through a gateway missed a renamed scan

**Found by** a model as tester. With 1,020 scans and one being renamed, 3 of 10 listings missed it and 1 showed it twice.

**Cause.** The nodes [follow renames](../following-renames.md) between pages only if they get the last page's mark, and a gateway took none.

**Fix.** `/v1/scans` gives and takes it as `since`, and Python applies `revised`. The word is new because a gateway of 0.6.0 passes a
node's `mark` on, but refuses it as a parameter. The viewer's list does not use it.

**Test.** `test_python_follows_a_rename_between_a_gateways_pages`, which failed without the fix.

**Cost.** None was measured.

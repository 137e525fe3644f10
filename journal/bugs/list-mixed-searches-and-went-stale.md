# The list mixed two searches, and went stale unseen

**Found by** a model as tester. "Show more" during a pending search joined two results. Over 1,000 rows never refreshed. A stale row opened another patient with no notice, and the note of a failure was below the last row.

**Cause.** A page was appended to whatever rows were there, a refresh was one request, and a row's link held only the name.

**Fix.** Every load lists one search from its first row, in as many pages as it needs. A row's link holds the version that it showed. A row of a search is hidden once its scan changes, until the cluster lists it again. The note stands above the rows.

**Test.** The three tests of rows in `tests/system/test_viewer_currency.py`. Seen to fail on 0.6.0.

**Cost.** "Show more" fetches the earlier rows again.

# A rename between two pages of `ls` or the viewer hid a scan

**Found by** a model as tester. A scan that was renamed to an earlier name between `ls --limit` and `ls --after` was on neither page.

**Cause.** Neither passed the first page's mark on, so the node could not report renames since.

**Fix.** The viewer passes `since` and applies `revised`. `ls` prints `--since` beside `--after`, and with it shows the revised rows. A bare `--after` cannot be mended, since nothing says when the page before was read.

**Test.** `test_a_listing_shows_a_scan_that_is_renamed_meanwhile`, which fails on 0.7.0, and viewer/test/search.test.js.

**Cost.** None that was measured.

**Open.** `test_a_bare_after_shows_a_scan_that_is_renamed_meanwhile` is expected to fail. The same command, on the same catalog, may follow a page that
was read before the rename or one that was read after it. In the first case it must show the scan, and in the second it must not. So no rule is right for both.

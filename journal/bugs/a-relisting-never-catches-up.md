# A listing in Python could not catch up with a changing scan

**Found by** `test_a_listing_that_is_overtaken_shows_the_newer_version`, before any release had it.

**Cause.** So that a search gives only scans that match, a row that another thread had overtaken was listed again and no longer opened. A scan that is replaced during every listing then failed the call.

**Fix.** With no conditions any version matches, so the row is opened, as before. A search still lists again, up to 32 times.

**Test.** That same test.

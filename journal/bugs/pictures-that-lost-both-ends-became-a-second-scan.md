# Pictures that lost both ends became a second scan

**Found by** a model as tester. A zip file of twelve pictures was imported, and then written again with the middle six. The next import stored those as another scan, with exit 0 and no note. A folder did the same.

**Cause.** A scan knows its slices by the paths of the first and the last. A DICOM series that has neither is recognised by its positions, and pictures have none.

**Fix.** Fewer pictures at the scan's path are reported if they have one of the two that the scan remembers by their bytes. Any other new scan at a known path gets a note that names the earlier one.

**Test.** `test_pictures_that_lose_both_ends_are_reported`, which fails without the fix.

**Cost.** Someone who crops a folder at both ends on purpose must now use `ingest --replace`, as after a crop at one end.

**Open.** Pictures that have lost those two as well look like the next patient's, and are stored: `test_pictures_that_lose_both_ends_are_no_second_scan_whichever_they_keep` is expected to fail. Comparing with the stored planes would mean reading a whole scan for each new folder at a known path, and was not tried.

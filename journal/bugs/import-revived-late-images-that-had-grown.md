# A purged second scan of a series came back, if it had grown

**Found by** a model as tester. Late images became a scan of their own, grew, and were purged. The next import stored them again, as
0.6.0 did.

**Cause.** Such a scan's id was made of all the voxels that it had at first, which its files no longer gave.

**Fix.** The id is made of one plane near the middle. Before such a scan is stored, each of its planes is looked up. Renewing the id at
each growth would have missed images that come after the purge.

**Test.** `test_the_purge_of_late_images_lasts_though_they_grow`, which failed before the fix.

**Cost.** One catalog search for each plane, only when a new scan shares its id with a live one.

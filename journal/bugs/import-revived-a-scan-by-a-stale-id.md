# A purged scan returned because its id was stale or shared

**Found by** a model as tester. A file's header was edited before the purge. In a second case the purged scan held the late images of a
series.

**Cause.** The scan kept the id of the old bytes. The late images shared their id with a live scan, and such ids were not looked up.

**Fix.** A scan takes the id that its files have now. A second scan of one series gets an id that includes its checksum.

**Test.** `test_a_purge_lasts_though_the_file_was_rewritten_before_it` and `test_the_purge_of_late_images_lasts`, which fail on 0.6.0.

**Cost.** None that was measured.

# Five small faults of the viewer

**Found by** a model as tester. Inverted NaN looked like the highest values, opacity 0 hid the next labels, coinciding points had wrong handles, a plane across the finest axis stayed at level 2, and an undeleted scan was called new.

**Cause.** In that order: NaN was always black. Nothing reset the opacity. The tracer drops a repeated point, and the handles counted it. A zoomed slice is made from a request of one pixel a voxel, for which the automatic level merges finer layers. Any version after a removal was called new.

**Fix.** NaN follows the lowest values. New labels start visible. The page merges coinciding points before it traces. Stored voxels are asked for at level 0. The notice compares digests.

**Test.** The last four tests of `tests/system/test_viewer_points.py`, and the last of `tests/system/test_viewer_currency.py`. Seen to fail on 0.6.0.

**Cost.** None that was measured.

# The Path tool dropped clicks

**Found by** a model as tester. Thirteen clicks on a vertical vessel gave two points, and a click on the projected line added a point 130 mm away.

**Cause.** Points and the line were hit in projection, at any depth.

**Fix.** A click hits only what lies in the slice, by the rule that also draws it solid. A drag still takes a point at any depth, so that two panes can place it.

**Test.** `test_each_click_on_a_vessel_that_crosses_the_slices_adds_a_point` in `tests/system/test_viewer_points.py`. Seen to fail on 0.6.0.

**Cost.** None that was measured.

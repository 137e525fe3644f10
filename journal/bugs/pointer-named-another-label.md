# The status bar described another point than the pointer

**Found by** a model as tester. Over a mask of twice the spacing, the label named and the colour disagreed on some slices. After a change of layout under a still mouse, the value was another point's.

**Cause.** Such planes lie exactly between two layers of the mask. The cut rounds in fixed point and the probe rounded in doubles. The pointer was kept as a place in a pane, which a new layout outdates.

**Fix.** `spot.ts` takes the label's voxel from the labels' own request, in the cut's arithmetic. The pointer is kept as a place in the window.

**Test.** The two tests of the pointer in `tests/system/test_viewer_points.py`. Seen to fail on 0.6.0.

**Cost.** None that was measured.

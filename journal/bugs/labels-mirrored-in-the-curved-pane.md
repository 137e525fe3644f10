# Labels were mirrored in the curved pane

**Found by** a model as tester. With a mask on another grid and a path on an exact diagonal, the colour lay on the other side of the patient.

**Cause.** The direction of angle 0 depends on the first tangent's main axis. Points are snapped in each scan's own voxels, so at a tie the two scans chose different axes.

**Fix.** The worker traces both paths with the cluster's code, and turns the labels' request by the angle between the two directions. A tolerance in the choice of axis would only move the tie, and would change the definition of a slice.

**Test.** `test_labels_lie_on_their_own_side_of_a_diagonal_path` in `tests/system/test_viewer_points.py`. Seen to fail on 0.6.0.

**Cost.** Three traces for each request of a curved pane with labels, not measured.

The test's first four paths all passed on 0.6.0. The one that fails was found by working out the rounding.

# An OME-Zarr's labels were left out

**Found by** a model as tester. `labels/cells` was neither stored nor listed.

**Cause.** Everything below a Zarr was one item.

**Fix.** Each image in a `labels` folder is an item of its own.

**Test.** `test_the_labels_inside_a_zarr_are_stored`, which fails on 0.6.0.

**Cost.** None that was measured.

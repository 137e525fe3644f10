# A scaled mask had no Zarr of real values, and odd labels in the viewer

**Found by** a model as tester, on 0.7.0. nibabel saves a float mask under a CT's header as scaled integers. Statistics gave its labels as 1, 2 and 7. The viewer named one 1.9999694814905524, and every labelled chunk under `real/`, which Neuroglancer's link reads, was an error.

**Cause.** Only statistics rounded a label's real value.

**Fix.** The Zarr and the viewer round it too. The first attempt took statistics' rule alone, which would have joined the float labels 1 and 1.02. So only the stored integer that is nearest to a label is rounded to it.

**Test.** `test_a_mask_that_its_writer_scaled_has_whole_labels` and `test_a_label_that_its_scaling_leaves_a_little_off_has_its_number`, which fail on 0.7.0.

**Cost.** None.

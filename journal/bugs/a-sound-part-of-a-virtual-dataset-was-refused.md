# A sound part of an incomplete virtual dataset was refused

**Found by** a model as tester, before any release had the fault. An h5py virtual dataset took four planes from another, whose last plane had lost its file. It was refused, though all of its voxels were there.

**Cause.** [The search for missing sources](a-virtual-dataset-hid-a-missing-source.md) checked the whole of a source that is itself virtual.

**Fix.** The search notes the regions that such a source lacks. One counts only if what is taken from the source reaches into the box round it. Our first try failed on a region with no end, so each is now cut to its dataset's shape.

**Test.** `test_a_part_of_a_virtual_dataset_needs_only_its_own_sources`, whose sound case was seen to fail without the fix.

**Cost.** None for a dataset that has all of its sources. Where the sources of the inner dataset take turns, their boxes overlap, and a sound part is still refused.

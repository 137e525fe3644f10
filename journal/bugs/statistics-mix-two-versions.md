# Statistics mixed two versions of one scan

**Found by** a model as tester. Through a gateway, `stats("mask", labels="mask")` counted one version's voxels under the next one's labels.

**Cause.** The name was opened twice. The native client caught the difference afterwards, by its floor, and the gateway has none.

**Fix.** One name is opened once.

**Test.** `test_a_scan_that_is_its_own_labels_is_measured_in_one_version`. It is a race, so it cannot fail falsely but may miss the bug. It fails on 0.6.0.

**Cost.** None. It saves an open.

# Second copies became a short scan

**Found by** a model as tester. Five slices had come twice. After the deletion of the series they were stored as a scan.

**Cause.** Only the files that the reader used were deleted.

**Fix.** Files that prove to be copies of stored images go first. If any other image is left over, nothing is deleted.

**Test.** `test_second_copies_go_with_their_series`, which fails on 0.6.0.

**Cost.** A series with such files is read once more.

# Two zip files took turns as one scan

**Found by** a model as tester. With `original.zip` and `defaced.zip`, every repeat stored two versions, and the scan named `defaced` showed
the face.

**Cause.** The same UIDs from any place counted as a changed source.

**Fix.** Other voxels under the same UIDs are reported. Even `--replace-changed` needs the scan's own path. If both zip files are stored at
the same moment under two names, each is known by its voxels from then on.

**Test.** `test_a_processed_copy_with_the_same_uids_is_reported`, which fails on 0.6.0.

**Cost.** None that was measured.

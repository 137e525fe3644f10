# Files were deleted though their scan had rotted

**Found by** a model as tester. With one bit flipped in each copy of an extent, `--remove-after-s` deleted the only sound data.

**Cause.** `scan.copies` asked what the nodes listed, and read nothing.

**Fix.** With `read`, each holder reads its copies from its disks, a few dozen extents in each call. Reading the scan as a client would have
checked one copy, perhaps from a cache.

**Test.** `test_files_are_kept_if_a_copy_has_rotted`, which fails on 0.6.0.

**Cost.** Every copy is read once before a deletion. Nothing is deleted while a holder runs 0.6.0.

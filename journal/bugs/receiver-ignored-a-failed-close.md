# The receiver confirmed an image with a hole in it

**Found by** a model as tester. On sshfs, one refused write was reported only at the close. The scanner was told Success, and about 14,000
voxels were wrong.

**Cause.** DCMTK's file stream drops the result of `fclose`. The receiver checked the size, and synced a descriptor that it opened
afterwards.

**Fix.** `ImageFile` writes, syncs and closes one descriptor, and returns the first error. DCMTK writes only the header, into memory.

**Test.** `test_an_image_is_refused_if_any_step_of_writing_it_fails`, which fails on 0.6.0.

**Cost.** An image that is sent again unchanged is now synced too.

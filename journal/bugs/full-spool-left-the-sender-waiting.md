# A full disk left the scanner waiting

**Found by** a model as tester. The sender got no answer if the disk filled during an image's last packet.

**Cause.** After a failed write DCMTK skips the rest of the data set, even if none is left, and so waits for it.

**Fix.** `ImageFile` takes every byte and keeps the error, so the image is refused with a status.

**Test.** `test_an_image_that_cannot_be_written_whole_is_refused`, which fails on 0.6.0.

**Cost.** None that was measured.

The first test passed on 0.6.0 too, since its write failed before the last packet. It needs an image that fits in one.

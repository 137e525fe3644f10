# A stray image kept its whole series out

**Found by** a model as tester, in a fix that had not been released. A whole series was in a zip file or a folder, and one more image with its UIDs lay in another. If that had the position of a slice, lay far off or had another size, the series was refused. 0.7.1 stored it and ignored the image.

**Cause.** Single images had become parts of their series, and parts were never taken apart again if one of them was a single image.

**Fix.** A single image and a part on the other side of a zip file are joined only if they open as one volume. Among zip files with rival images, those with several images are stored apart, and the single ones are reported if there is more than one.

**Test.** `test_a_stray_image_elsewhere_does_not_keep_a_series_out`, seen to fail before.

**Cost.** An image that lies beyond a gap is listed as ignored, as in 0.7.1, and the gap is not reported.

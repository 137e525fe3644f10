# `import` ignored a zip part that had one image

**Found by** a model as tester. A series was spread over zip files, and the first or last held a single image. That was listed as ignored,
and the scan was one slice short, with exit 0.

**Cause.** Each zip file is surveyed by itself, and an image that is alone in its series is not filed under that series.

**Fix.** Within a zip file such an image is now a part of its series, and is joined with the others.

**Test.** Two more cases of `test_a_series_that_is_split_over_zips_is_one_scan`, which fail without the fix.

**Cost.** A lone part that comes first is still listed as ignored, though it is stored. A series with a zip file for each image is unpacked again for each of them. An image that shares its folder with the lone images of other series is still not joined.

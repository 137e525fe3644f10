# A series with a zip file for each image took quadratic time

**Found by** a model as tester. On 0.7.1, 60 small zip files took 14 s and made 18 versions, and 120 took 30 s and made 110. The repeats took 6 s and 26 s. Random histories showed a second fault: a new part that was opened first, and shared no image with the stored scan, became a second scan.

**Cause.** Each part was stored as it came, together with all earlier parts, which were unpacked again.

**Fix.** A part that others complete is only noted, and so is one that would become a further scan of its series. They are opened together once all zip files have been seen. The watcher does that when no file is waiting, or after a quiet time. On the same busy machine 120 zip files now take 0.4 s, 500 take 0.9 s and 2,000 take 2.8 s, with one version.

**Test.** `test_a_series_with_a_zip_file_for_each_image_is_stored_in_one_go` and `test_a_new_zip_part_that_is_opened_first_is_no_second_scan`, which fail on 0.7.1.

**Cost.** Each part is unpacked twice, and the progress bar does not count the second time. A first part of several images is still stored as a version of its own.

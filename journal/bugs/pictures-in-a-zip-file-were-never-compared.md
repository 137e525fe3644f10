# Pictures in a zip file were never compared with their scan

**Found by** random histories, which a model wrote. A zip file of pictures that grew, lost slices or was corrected became a further scan, with exit 0.

**Cause.** A picture is known by its path, and that was the temporary one to which it had been unpacked.

**Fix.** It is now the path through the zip file.

That first refused the next `download.zip` if it had fewer pictures than the last, and advised `ingest --replace`, as a model found as tester. A zip file with neither of the scan's two remembered slices is now another scan, as in 0.7.1.

**Test.** `test_pictures_in_a_zip_file_grow_and_do_not_shrink`, which fails on 0.7.1, and `test_the_next_zip_file_at_a_path_is_stored_though_it_has_fewer_pictures`, which failed after the first fix.

**Cost.** None. A scan of an earlier release is compared once an import has seen its zip file unchanged.

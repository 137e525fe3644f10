# Pictures in a zip file were never compared with their scan

**Found by** random histories, which a model wrote. A zip file of pictures that grew, lost slices or was corrected became a further scan, with exit 0.

**Cause.** A picture is known by its path, and that was the temporary one to which it had been unpacked.

**Fix.** It is now the path through the zip file.

**Test.** `test_pictures_in_a_zip_file_grow_and_do_not_shrink`, which fails on 0.7.1.

**Cost.** None. A scan of an earlier release is compared once an import has seen its zip file unchanged.

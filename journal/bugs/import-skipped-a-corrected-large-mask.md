# A corrected mask was taken for the removed one

**Found by** a model as tester. A lesion lay in rows that the sample never read.

**Cause.** Above 64 MiB the id came from a sample, whose stride divided a plane.

**Fix.** The id covers every byte. A file that matches only the sampled id of a scan that 0.6.0 imported, and that is gone, is reported,
since nothing can tell whether it is the same.

**Test.** `test_a_large_file_is_known_by_all_of_its_bytes`, which fails on 0.6.0.

**Cost.** A new or moved file that is not DICOM is read once more in full.

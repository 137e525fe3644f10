# A spare copy of a part of a series fails each repeat of an import

**Found by** a model as tester, with random archives. One of a series' zip files was downloaded twice, or a zip file had a part of a series that a folder had whole. The scan was right, but each repeat exited with 2 and said that the zip file lacks slices. Release 0.7.1 does the same.

**Cause.** A part is opened together with the others only if one that was seen before it has further images, and it has some that the other lacks. Any other part is compared with the whole scan by itself.

**Open.** No fix was tried. Dropping the report whenever the scan is found elsewhere in the archive would also hide a part that has further slices, or other pixels under the same UIDs. Take the spare file out of the archive.

**Test.** `test_a_spare_copy_of_a_part_of_a_series_does_not_fail_a_repeat` is expected to fail.

# Two new rules for removals shut out files that nobody had removed

**Found by** a model as tester, in a fix that had not been released. A second copy of a folder that had once grown was refused as "removed or replaced". After a purge of `mask.nrrd`, an equal `subject/mask.nrrd` was skipped in silence.

**Cause.** Growth replaces a version, so it left the same record as a removal. And a removal counted for the name that a file would get below any root.

**Fix.** A name whose scan is deeper now, and still has one of the folder's slices, has only grown. A removal counts for the very name again, and other copies are reported.

**Test.** `test_a_second_copy_of_a_folder_that_once_grew_is_stored` and `test_a_purge_does_not_count_for_an_equal_file_in_a_subfolder`, seen to fail before.

**Cost.** A purged file in an archive that now lies deeper is reported, not skipped.

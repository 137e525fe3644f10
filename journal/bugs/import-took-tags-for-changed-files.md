# `import` took tags for a change in the files

**Found by** a model as tester, with random orders of arrival. A series did not grow if its new first slice named another body part,
or after `set --tag patient_name`. The report said that it had the scan's voxels. And `--remove-after-s` with `--project` reported
a series that `ingest` had stored, and kept its files. The first two pass on 0.6.0.

**Cause.** Any difference between a scan's attributes and those of the files, with the import's own tags, counted as a correction.

**Fix.** If the earlier files are untouched, or state what they did when read by themselves, the series grows and the scan keeps its
attributes. The import's tags are not compared. Earlier files that now state other attributes are still reported, in true words.

**Test.** `test_new_slices_are_stored_whatever_attributes_they_or_the_scan_have` and
`test_the_imports_own_tags_are_no_change_in_the_files`, and
`test_a_series_that_is_sent_again_grows_unless_its_earlier_slices_were_corrected`, which fail on 0.7.0.

**Cost.** Such a series' earlier slices are read once more. A `patient_name` that a user has set cannot be told from one that a
resent file corrects, so that pair is still reported.

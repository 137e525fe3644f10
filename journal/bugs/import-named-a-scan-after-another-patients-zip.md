# Import named a scan after another patient's zip file

**Found by** a model as tester, in a fix that had not been released, by running archives through 0.7.1 and the new importer side by side. One patient was in `a.zip`, and another with the same UIDs in the folder `b`. With `--name '{path}'` both scans were named after `a`. Their voxels were not mixed.

**Cause.** A folder was opened together with every zip file that had other images with its UIDs. The reader parted the patients again, but all that comes from joined parts has the first part's path.

**Fix.** The importer first looks at the parts apart and together. The folder is joined only if that gives fewer volumes.

**Test.** `test_two_patients_in_a_zip_file_and_a_folder_keep_their_own_paths`, seen to fail before.

**Cost.** The headers of such a series are read twice more.

**Two zip files.** Two patients in two zip files both got the first one's path, in 0.7.1 too. Parting the files would change the ids by which removals are remembered. So they stay joined, and all that is recorded is as it was, but a volume is named and reported by the first part that has one of its files. The reader does not say which files a refused volume has, so such a report names the second part as well. `test_two_patients_in_two_zip_files_keep_their_own_paths` and `test_a_report_on_the_second_patients_zip_file_names_that_file` failed before.

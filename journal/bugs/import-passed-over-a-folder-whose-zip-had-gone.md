# Import passed over a folder whose zip file had gone

**Found by** a model that read a fix which had not been released. A second ran it. A series was partly in a zip file and partly in a folder. If the zip file was deleted during the import, the folder was neither stored nor reported.

**Cause.** The folder waited to be opened with the zip file, and changed zip files are forgotten when the parts are gathered.

**Fix.** What waited is tried once more after that.

**Test.** `test_a_folder_is_not_passed_over_for_a_zip_file_that_goes_during_the_import`, seen to fail before.

**Cost.** None.

# A series that was partly in a zip file became two scans

**Found by** a model as tester. Half of a series was in a zip file and half in a folder, and each half became a scan, with exit 0.

**Cause.** Zip files were joined only with zip files.

**Fix.** The files outside zip files are one more part. If neither they nor a zip file has all of the other's images, they are opened together. A single import takes such DICOM last, so that it knows every zip file by then.

**Test.** `test_a_series_that_is_partly_in_a_zip_file_is_one_scan`, which was an expected failure, and `test_a_watch_joins_a_folder_to_a_zip_file`.

**Cost.** `--remove-after-s` keeps the files of such a series, as it keeps zip files.

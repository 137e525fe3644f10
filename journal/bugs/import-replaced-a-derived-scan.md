# `import` replaced a scan that a user had made from an imported one

**Found by** a model as tester. The manual says to give a scan's attributes to a copy as `tags`. A denoised copy so got the `import_`
attributes. When the series grew, or changed under `--replace-changed`, `import` put the raw voxels in the copy's place, left the
imported scan as it was, and exited with 0. The script passes on 0.6.0.

**Cause.** Those attributes alone were taken as proof that a scan came from the files, and of two such scans the newer won.

**Fix.** A scan that was not read from DICOM is not a series' own, nor is a Python array any file's. Such a scan is replaced only
if the files have all of its voxels, and no other scan is theirs. Where two scans with different voxels still name the same
files, the change is reported.

That left a derived scan from a file or a C++ program, which could be replaced once the imported scan was gone. So `import` now adds the stored
voxels' CRC to `import_stamp`, and a scan with another CRC is not its own. If the CRC is absent, and a removed scan had the same id, the change is reported.

**Test.** `test_a_scan_that_was_given_an_imported_scans_attributes_is_not_replaced`,
`test_neither_of_two_scans_that_name_one_file_is_replaced_on_a_guess` and `test_a_scan_with_the_attributes_of_a_removed_import_is_not_replaced`, which fail on 0.7.0.

**Cost.** One tag edit for each version that is not DICOM, since the CRC is known only after the upload.

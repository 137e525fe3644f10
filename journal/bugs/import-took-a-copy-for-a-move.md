# `import` took a second copy of a file for a move

**Found by** a model as tester. Two subjects had the same template, and were imported by separate commands. The second got no scan, and `--replace-changed` then put its changes in the first one's. Release 0.6.0 had stored both.

**Cause.** Equal bytes counted as a move whenever the present survey lacked the old path, and a survey of another folder always does.

**Fix.** `import_home` records which file and which folder a scan came from. [The design](../comparing-files-with-scans.md#a-move-or-a-copy) has the rule. The same record lets a folder of pictures move and grow between two imports, which had made a second scan.

**Test.** `test_copies_of_a_template_from_separate_imports_are_each_stored`, `test_only_a_scans_own_file_replaces_it` and `test_a_folder_of_pictures_that_moves_and_grows_at_once_stays_one_scan`, which fail on 0.7.0.

**Cost.** One or two more searches for a new volume that is not DICOM. After a move to another disk, the first correction of a file becomes another scan. A scan of an earlier release gets the record from the next import that finds its file unchanged. If the file moves before that, and would get another name, it is stored again. A folder that goes to another disk and grows at once still becomes a second scan, which an expected failure shows.

**What failed.** The record's empty parts were dropped when it was read, so the later ones shifted. The second test found that.

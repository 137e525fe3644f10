# A new file at a renamed file's path replaced its scan

**Found by** a model as tester. A file was renamed within the archive, the next patient's took its path, and `import --replace-changed` put that patient's voxels in the first one's scan. Zip files and folders of pictures did the same.

**Cause.** The path stood for the scan even while the scan's own file was in the survey. That was left on purpose, since people also rename a file before they correct it. But a wrong guess there costs a second scan, and a wrong guess here loses one.

**Fix.** [A scan belongs to its file](../comparing-files-with-scans.md#a-move-or-a-copy) wherever the survey finds that. This replaced the report for a file that lies at another scan's path. A file that is written again with the same bytes now renews the record of its inode.

**Test.** `test_a_new_file_at_a_renamed_files_path_is_another_scan` and `test_a_file_that_was_written_again_is_still_known_once_it_is_renamed`, which fail on 0.7.1.

**Cost.** A correction becomes another scan if the file that it corrects is kept in the archive under another name. A new file at a known path makes the importer look at the inode of every item once.

**What failed.** The inode alone missed a file that was copied and deleted, one with hard links, slices that were moved out of their folder, and a member that was renamed in its zip file. So replacements by anything but the very file now come last, and spare a scan whose bytes have turned up at another path. `test_a_scan_is_not_replaced_while_its_bytes_lie_at_another_path` fails without that. Such a correction is read twice.

**Open.** A file that is moved out of the imported folder looks like one that was overwritten, and `--replace-changed` then does as it is told. `mv a elsewhere; mv b a` and `mv b a` leave the same folder with the same inodes, and the second is how `rsync` and most editors save a correction. Refusing every replacement by a new file was tried, and failed four tests of plain corrections. Opening the old inode by its handle takes privileges, and misses a move to another disk. Comparing geometry would refuse a correction that is cropped, and pass the next patient in a template's space.

So the replacement stays, and is no longer silent: a note names the version that `undelete` brings back. `test_a_replacement_by_another_file_says_how_to_undo_it` failed before, and `test_the_scan_of_a_file_that_left_unseen_is_not_replaced_by_the_next_at_its_path` is expected to fail.

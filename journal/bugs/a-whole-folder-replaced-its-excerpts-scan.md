# A whole folder of pictures replaced the scan of an excerpt

**Found by** a model as tester, in a fix that had not been released. Some slices were imported with `--name crop`, and then all of them, from another folder, with `--name full`. `crop` got a new version with all slices and `full` was never made, with exit 0. One project could do that to another.

**Cause.** Any scan whose slices a folder had was taken for that folder's earlier state, if its own folder was not in this import.

**Fix.** It needs the evidence that equal bytes need. The folder is the scan's own, or the scan's has left the imported folder.

A first fix also accepted a folder of the same name in the same project, so that an archive could go to another disk and grow at once. A second model as tester then replaced the scan of `s1/png` by importing `s2/png`, which 0.7.1 stored beside it. The importer sees the same in both cases, so that rule was taken out. Accepting only growth at the end was weighed and dropped, since an excerpt is often the first slices.

**Test.** `test_a_whole_folder_does_not_replace_an_excerpt_from_elsewhere`, seen to fail before.

**Cost.** A folder that grows before its archive is first imported from another disk is a second scan, as in 0.7.1. `test_an_archive_that_goes_to_another_disk_and_grows_at_once_keeps_its_scans` is expected to fail.

**A note.** Such a folder, or one that has lost slices on the way, is still a second scan, since refusing it would refuse excerpts. The searches that were made anyway now give a note that names the first scan. A shorter folder gets none if it has lost the one slice that is looked up. `test_a_folder_that_changes_on_its_way_to_another_disk_is_told_of_its_scan` failed before.

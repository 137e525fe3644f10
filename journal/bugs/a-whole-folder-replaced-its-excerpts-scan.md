# A whole folder of pictures replaced the scan of an excerpt

**Found by** a model as tester, in a fix that had not been released. Some slices were imported with `--name crop`, and then all of them, from another folder, with `--name full`. `crop` got a new version with all slices and `full` was never made, with exit 0. One project could do that to another.

**Cause.** Any scan whose slices a folder had was taken for that folder's earlier state, if its own folder was not in this import.

**Fix.** It needs the evidence that equal bytes need. The folder is the scan's own, or the scan's has left the imported folder, or the folder has the same name and would have given the scan its name. For that the scan keeps 12 bits of a hash of the folder's name.

**Test.** `test_a_whole_folder_does_not_replace_an_excerpt_from_elsewhere`, seen to fail before.

**Cost.** A folder that is copied to another disk, renamed and extended between two imports is a second scan. An excerpt in a folder of the same name, in the same project, still looks like an earlier state.

# `import --replace-changed` put the next patient in a scan whose file had moved

**Found by** a model as tester, in two ways. A file went from an inbox to another disk and was imported there, and the next file at the inbox's path replaced its scan. That was new since 0.7.0. Two files swapped their names, and each replaced the other's scan, as in 0.7.0.

**Cause.** A scan that follows what may be a copy remembered its first path, and took any file there for its own. And a scan whose old path still held some file was never compared with the file that had left it.

**Fix.** Once a scan has been seen elsewhere, only the very file replaces it at its first path. A file that is one scan's own, and lies at another's path, takes its own scan with it.

**Test.** `test_the_next_file_at_a_path_does_not_replace_one_that_went_to_another_disk` and `test_files_that_swap_their_names_do_not_replace_each_others_scans`. Both stories replaced a scan without the fix.

**Cost.** A correction that is written as a new file becomes another scan, if a copy of the old file was the last to be imported.

**What was left.** [A new file at a renamed file's path](a-new-file-replaced-a-renamed-files-scan.md) still replaced its scan.

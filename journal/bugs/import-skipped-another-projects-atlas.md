# Import skipped another project's or subject's copy of an atlas

**Found by** a model as tester, in a fix that had not been released. Two projects each imported a folder with the same atlas, and the second got no scan, with exit 0. Once the first corrected its own, the second's counted as removed for good. With `--name 'S-{file}'` for each subject, every `cp -a` of a template but the first was skipped, even a blank one.

**Cause.** To recognise an archive on another disk under other names, default names counted as one in all projects, and an equal path and time counted as a move. Templates have both.

**Fix.** Both rules are gone. An import under other names is no repeat, and stores a copy, as 0.6.0 and 0.7.1 did. A wrong guess then costs room, and not a scan.

**Test.** `test_each_project_or_subject_gets_its_copy_of_an_atlas`, seen to fail before. It replaces two cases that asserted the skipping.

**Cost.** An archive that is copied to another disk and imported under another project is stored twice.

**Considered.** Asking whether all other files of the folder are known too. It fails for a subject with DICOM and one mask, and depends on what an interrupted run has stored.

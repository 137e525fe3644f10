# An archive on another disk was stored again under other names

**Found by** a model that compared the manual with that of 0.6.0, which promised that a moved archive is skipped. With another `--project` or `--name`, or deeper in the imported folder, all but its DICOM was stored again. Random histories then showed two more ways: a file that was renamed on the new disk, and one that was renamed before the copy.

**Cause.** On another disk only the scan's name told a copy from another subject's equal file, and the scan did not record the copy's inode.

**Fix.** The scan records [more that a copy keeps](../comparing-files-with-scans.md#a-move-or-a-copy), and the inode of the copy that it follows.

**Test.** `test_an_archive_that_lies_deeper_on_another_disk_is_skipped`, `test_a_file_is_followed_when_it_is_renamed_on_another_disk` and `test_import_histories.py`, which fail on 0.7.1.

**Cost.** The first import after the upgrade edits the tags of each scan that is not DICOM.

**What is left.** A file that is copied to another disk and renamed at once, under a `{path}` template, looks just like another subject's copy of a template, and is stored. So is a copy under another `--project` or `--name`: skipping that [left projects without their scans](import-skipped-another-projects-atlas.md).

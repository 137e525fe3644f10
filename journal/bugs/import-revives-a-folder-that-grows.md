# A purged folder of pictures returned once it grew

**Found by** a model as tester. A folder's scan was purged, more slices arrived, and the next import stored all of them, with exit 0.
A folder that went to another disk and grew at once became a second scan.

**Cause.** The folder's id is a hash of all its files, and scans and removals could be found only by that id, the path or the inode.

**Fix.** Both are now also found by one of the slices. [The design](../comparing-files-with-scans.md#a-folder-that-has-grown) has the options. The purged folder is reported, since its new slices are in no scan.

**Test.** `test_a_purged_folder_of_pictures_stays_out_though_it_grows` and `test_a_folder_that_goes_to_another_disk_and_grows_at_once_stays_one_scan`, which were expected failures.

**Cost.** About 50 more searches for each new folder, and two more words for each removal. The first import after the upgrade reads each stored folder's files once, to record the sign.

**What is left.** A removal from before that has no sign. Slices that are written again with other bytes, or read in another order, are not recognised.

**What failed.** The first report told users to run `ingest` under any name, and `import` then went on reporting the folder. It now gives the name.

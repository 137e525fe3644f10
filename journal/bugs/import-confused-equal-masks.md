# An import took one subject's mask for another's

**Found by** a model as tester. Two subjects' blank masks were imported by separate commands, and the second was skipped with exit 0.
After an archive with three equal masks moved, subject 1's file was tied to subject 3's scan, and `--replace-changed` wrote its
correction there. Release 0.6.0 matched them rightly.

**Cause.** The fix for moved files took equal bytes for a move whenever the old path was outside the present survey, and chose the
newest of several scans.

**Fix.** If the voxels are blank, or several scans have the bytes, only the scan with the name that the file would get is its own.

**Test.** `test_blank_masks_from_separate_imports_are_each_stored` and `test_equal_masks_keep_their_own_scans_when_the_archive_moves`,
which failed before the fix.

**Cost.** Such a file is stored twice if a move changes its name, as in 0.6.0. A moved file whose name would change is read once more.
A second copy of a file that is not blank, imported from another root, still counts as a move, since nothing stored tells the two
apart.

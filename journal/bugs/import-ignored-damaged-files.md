# Damaged and unreadable files were called no scan

**Found by** a model as tester. A truncated TIFF stack was ignored, and its other parts became scans. Half of a series was stored, with exit
0, while its other files could not be read.

**Cause.** A failure to read counted as a sign of another format, and the watcher kept that verdict.

**Fix.** An unreadable file is reported, and examined again at each look. A damaged TIFF that is not among slices is opened as a stack. The
readable part of a series is still stored, beside the report, since nothing says which series an unreadable file belongs to.

**Test.** `test_a_file_that_cannot_be_read_is_reported` and `test_a_truncated_stack_is_reported_and_its_other_parts_are_no_scans`, which
fail on 0.6.0.

**Cost.** A dangling link in an archive now gives exit 2.

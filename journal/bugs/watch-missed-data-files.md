# The watcher guessed a header's data files by name

**Found by** a model as tester. A change to `data.raw` behind `scan.mhd` was never seen, and files named `1.3.6.N.mhd` all held each other
up.

**Cause.** A file belonged to every header whose name agreed up to the first dot.

**Fix.** It belongs to the header with the longest such stem, and the files that a header named when it was opened are watched too.

**Test.** `test_a_change_to_the_file_that_a_header_names_is_seen`, which fails on 0.6.0.

**Cost.** Such a volume is looked at once more after it is stored.

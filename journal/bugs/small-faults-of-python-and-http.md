# Five small faults of Python, HTTP and paths

**Found by** a model as tester. Each takes only plain use.

**Causes.**

1. A gateway refused an infinite thickness, which the nodes serve, since its parser wanted finite numbers.
2. A level's `info` raised a bare `IndexError` once a slice had followed the scan to a version with fewer levels.
3. A masked `int64` array of labels raised a bare `TypeError`, since its `min` takes no `initial`.
4. The Zarr routes never looked at their parameters, so `?real=true` silently gave stored values.
5. A path's file was refused if a spreadsheet had quoted its numbers.

**Fix.** The gateway takes infinity. Such a level keeps the description that it was opened with. The minimum is of the plain array. Zarr routes refuse what they do not use. Quotes separate numbers.

**Test.** `test_a_slab_through_the_whole_scan_is_of_the_full_resolution`, `test_a_level_that_the_newest_version_lacks_keeps_its_description`, `test_masked_labels_of_a_wide_type_are_stored_unless_some_are_masked`, the test of a chunk's statuses, and `test_every_way_gives_the_defined_bytes`.

**Cost.** None that was measured.

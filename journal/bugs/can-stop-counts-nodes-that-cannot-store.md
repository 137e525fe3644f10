# `can-stop` counted nodes that cannot store

**Found by** a model as tester. Beside a node with a dead disk, an allowed stop ended edits and listings. Another tester found
that with three copies on three nodes it ended ingests.

**Cause.** It counted nodes that answer, and wanted two.

**Fix.** It asks `fitness_of` what the others could do, by their disks and the setting `copies`. If only ingests would stop, it
says so. A cluster that is already full may still be upgraded.

**Test.** `test_a_stop_that_is_allowed_leaves_ingests_working`.
It was not run against the old code, on which the tester's script fails. `StopCheck.CountsOnlyNodesThatCanStore` has
the disks.

**Cost.** For three nodes with three copies it always exits with 1.

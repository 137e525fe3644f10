# `ls --damaged` listed nothing beside a damaged scan

**Found by** a model as tester. Beside one broken link it exited with 0 and an empty list in 31 of 80 calls. `restore` used the
same list.

**Cause.** It believed one node, for which the scan was out of reach and so not damaged.

**Fix.** It takes the second opinion that `status` takes, and so does `drain`. Scans that are still out of reach make `ls
--damaged` exit with 3 after its list, and fail in `restore`. A report without the catalog is an error.

**Test.** `test_a_scan_that_is_out_of_reach_is_not_called_sound`.
It was not run against the old code, on which the tester's script fails. The broken link was run only in the
tester's script.

**Cost.** None.

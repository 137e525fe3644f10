# `status --check` passed while every ingest failed

**Found by** a model as tester. With three copies and only two nodes that had room, it exited with 0.

**Cause.** It had the constant 2, and ignored stripe groups.

**Fix.** It asks `fitness_of`, as `can-stop` does.

**Test.** `Problems.AClusterThatCanStoreNoScanHasOne`. It was not run against the old code, on which the tester's script fails.

**Cost.** None.

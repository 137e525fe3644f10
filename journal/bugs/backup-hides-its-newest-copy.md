# A backup hid its newest copy

**Found by** a model as tester. After `rebuild --force`, the nightly backup pointed the record back at version 1, and a later
`--prune` deleted version 2.

**Cause.** The record took whatever the cluster had, and only numbers were compared.

**Fix.** The backup fails for that name and leaves its record. `scan.state` now tells the numbers that a name passed over, and
their copies are never pruned. Comparing numbers alone would not do, since a correction gives the old voxels a 13-digit number, so
the times of ingest are compared too.

**Test.** `test_a_version_that_the_cluster_passed_over_is_never_pruned`, which fails on 0.6.0.

**Cost.** A namesake in an adopting cluster is not backed up until it is renamed or replaced. Copies of another history must be
deleted by hand.

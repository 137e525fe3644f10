# After a second founding, pruning deleted the only copies

**Found by** a model as tester. All machines were replaced, and set up with the kept `join.json`. Before the restore, one name was stored and replaced, and another stored and removed. `backup --prune` exited with 0, and deleted the lost cluster's scans of those names.

**Cause.** A backup told clusters apart by their id, and versions by their numbers. A second founding keeps the first and repeats the second.

**Fix.** A name's state now has the `origin_ms` of its commit record, which tells histories apart, and the backup saves it. When it changes, the name's copies become foreign, as after `--adopt`. An id for each founding would have been simpler to use, but the nodes would have had to store and merge it.

**Test.** `test_a_cluster_that_is_founded_again_prunes_only_its_own_versions`, which fails with 0.7.1.

**Cost.** One more call for each scan that is copied, and for each name at the first backup. While nodes of an earlier release answer, that is at every backup. A folder is protected only once a backup has run with this release on both sides.

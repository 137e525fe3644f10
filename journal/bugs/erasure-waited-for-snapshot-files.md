# Erasure waited for files that later etcds do not write

**Found by** a model that read etcd's main branch. [etcd's pull request 22271](https://github.com/etcd-io/etcd/pull/22271) says that it no longer makes `.snap` files.

**Cause.** A round of [erasure](../erasing-purged-attributes.md) fills the log until a snapshot lies in a new file, and it looked for the snapshot's own file. With such an etcd every round would have written 8,192 entries, failed, and left purged attributes in the database.

**Fix.** The round counts. We start etcd with a snapshot each 1,000 entries, so one lies in the new file once more than that many have been applied from it.

**Test.** `test_erasure_ends_with_an_etcd_that_shows_no_snapshot_files` runs etcd 3.4 with its snapshots in another folder. We did not run etcd's main branch.

**Cost.** A round always writes 1,000 empty entries, where it wrote up to that many.

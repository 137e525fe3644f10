# A restore revived a purged scan

**Found by** a model as tester. A cluster that was restored from an older folder adopted the newer one. After a purge, a plain
`restore` brought the scan back.

**Cause.** The removal's number was below that of the other history, so it did not count.

**Fix.** A removal of an earlier version than the backup's fails both commands for that name. Only naming it restores it.
Otherwise a removal is compared with the version that was copied last.

**Test.** `test_a_cluster_that_is_behind_its_backup_is_an_error`, which fails on 0.6.0.

**Cost.** The newer version, which the cluster never had, stays in the folder, and a third cluster would get it.

# `--verify` skipped the scans that the cluster lacks

**Found by** a model as tester. It was a lead from reading the code. A rotten copy of a scan that the cluster had lost passed with exit 0.

**Cause.** Copies were checked only on the way to saving a listed scan.

**Fix.** After that pass, every other copy that a record describes is read too. A damaged one fails the backup, and is left as it is.

**Test.** `test_verify_reads_the_copies_of_scans_that_the_cluster_lacks`, which fails on 0.7.0.

**Cost.** `--verify` also reads the copies of removed scans that were not pruned.

Two more gaps in the tests of backups were closed with it, and showed no fault. `test_random_histories_lose_no_saved_scan_to_a_forced_rebuild` takes a cluster back
by force, and `test_a_backup_of_release_05_restores_whole_and_is_continued` uses a folder that a build of 0.5.0 wrote.

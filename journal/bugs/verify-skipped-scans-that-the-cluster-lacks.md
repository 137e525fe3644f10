# `--verify` skipped the scans that the cluster lacks

**Found by** a model as tester. It was a lead from reading the code. A rotten copy of a scan that the cluster had lost passed with exit 0.

**Cause.** Copies were checked only on the way to saving a listed scan.

**Fix.** After that pass, every other copy that a record describes is read too. A damaged one fails the backup, and is left as it is.

**Test.** `test_verify_reads_the_copies_of_scans_that_the_cluster_lacks`, which fails on 0.7.0.

**Cost.** `--verify` also reads the copies of removed scans that were not pruned.

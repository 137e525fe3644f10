# Pruning freed nothing on a full disk

**Found by** a model as tester. Once an unfinished copy had filled the disk, every `--prune` failed on the removed scan's record.

**Cause.** Pruning came last, and wrote before it deleted.

**Fix.** Removed scans are pruned before anything is copied, and a record that cannot be written is written again after the
deletion. A failed write deletes its unfinished copy.

**Test.** `test_pruning_needs_no_room`, which fails on 0.6.0.

**Cost.** `--prune` lists the cluster and reads the records once more.

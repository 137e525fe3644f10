# A token with a prefix pruned a renamed scan

**Found by** a model as tester. A scan was renamed out of a token's prefix, and that token's `--prune` deleted its only copy.

**Cause.** Having saved every listed scan was taken for having saved the new name.

**Fix.** `scan.state` says whether the token sees every name. If not, only a saved scan from the same ingest lets the copy go. See
[the rule for pruning](../what-a-backup-may-forget.md).

**Test.** `test_a_scan_that_left_the_tokens_prefix_keeps_its_copy`, which fails on 0.6.0.

**Cost.** Such a token cannot tell this from a scan that was renamed and then removed between two backups. That scan stays in the
folder, with a warning, and is restored, until a backup runs without a prefix.

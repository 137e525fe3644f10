# A second founding forgot revocations

**Found by** a model as tester, by reading, and shown by another. All machines were replaced, and set up with the kept `join.json`. A token that the lost cluster had revoked worked again, on the scans that were then restored.

**Cause.** The keys outlived the cluster, and the list of revoked tokens did not.

**Fix.** A backup saves a signed notice for each revoked token, and `restore` hands them to the cluster before it stores any scan. Any reader may fetch them, since nightly backups have a read token, so they hold no names or prefixes.
New keys for each founding would have been stricter, but nodes that return with their old disks need the old ones.

**Test.** `test_a_restore_brings_back_revocations_after_a_second_founding`, which failed before.

**Cost.** One call for each backup, and about 250 bytes in `cluster.json` for each revoked token. If the token of the restore is among them, the restore fails and says so, and `join.json` makes a new one.
The notices take a few seconds to reach every node. A revocation after the last backup is lost with the cluster, like a scan.

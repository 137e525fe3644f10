# `drain --forget` did not warn of a deleted version's only copies

**Found by** a model acting as a tester. A scan was removed, and two nodes died. Forgetting them gave no warning, so their disks could be wiped. `undelete` then brought back a damaged scan.

**Cause.** Removing a damaged scan ends the alarm, so the tally left such a version out altogether.

**Fix.** The tally counts a deleted version for each node that may have its only copies. If the version is damaged, that is every node that cannot be read, since the layout may have
dropped the holders. A running node with its only copies stays in use, so a drain waits for it. `status` calls that a problem only while a current scan is affected, so removing a damaged scan still ends the alarm.

**Test.** `Repair.ForgettingANodeWarnsOfADeletedVersionsOnlyCopies` and `test_a_node_with_a_deleted_versions_only_copies_is_needed` were expected failures before the fix.

**Cost.** The warning can name a node that had no part of the version, as it already can for damaged scans. `undelete` itself does not say that a version is damaged; `status` does afterwards.

**Not taken.** 66ab56ff also counts deleted versions in the `needed_by` of `status`. It is in the history without its code, since the simulator had not been run on it.

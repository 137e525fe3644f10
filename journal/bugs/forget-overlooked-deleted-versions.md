# `drain --forget` did not warn of a deleted version's only copies

**Found by** a model acting as a tester. A scan was removed, and two nodes died. Forgetting them gave no warning, so their disks could be wiped. `undelete` then brought back a damaged scan.

**Cause.** Removing a damaged scan ends the alarm, so the tally left such a version out altogether.

**Still open.** The tally could count them apart, for the warning alone.

**Test.** `Repair.ForgettingANodeWarnsOfADeletedVersionsOnlyCopies` is expected to fail.

**Cost.** The warning can name a node that had no part of the version, as it already can for damaged scans.

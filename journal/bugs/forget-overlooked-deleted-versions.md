# `drain --forget` did not warn of a deleted version's only copies

**Found by** a model acting as a tester. A scan was removed, and two nodes died. Forgetting them gave no warning, so their disks could be wiped. `undelete` then brought back a damaged scan.

**Cause.** Removing a damaged scan ends the alarm, so the tally left such a version out altogether.

**Fix.** The tally counts them apart, and the warning for a node that is down includes them. They still raise no alarm.

**Test.** `Undo.ForgettingANodeWarnsOfADeletedVersionsOnlyCopies`. It was not run before the fix.

**Cost.** The warning can name a node that had no part of the version, as it already can for damaged scans.

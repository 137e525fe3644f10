# A rename changes a corrected scan's number (open)

**Found by** a model as tester. Version 2 became version 3 of a name that had had only version 1.

**Cause.** The descriptions that corrections have replaced go with the scan, and take their numbers first.

**What was tried.** The scan kept its number, and descriptions that found none free below it got the ones above. At first a purge or a
further rename freed those numbers, and a run of racing edits saw one number on two scans. They were then kept as a gap in `skips`.
But release 0.7.0 gives out the number after the scan's own, whatever `skips` says, and another model as tester saw a number repeat in a
mixed cluster. That is worse than the bug, so the fix was undone before any release had it.

Waiting until every node is upgraded would not do, since a node may go back. Dropping the descriptions would end their undo, and keeping
their own numbers would repeat some. So a fix needs a new format level.

**Test.** `test_a_corrected_scan_keeps_its_number_under_a_used_name` is expected to fail.
`Renames.GiveNoDescriptionANumberAboveTheScansOwn` guards against the undone fix.

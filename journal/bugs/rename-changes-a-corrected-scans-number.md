# A rename changes a corrected scan's number

**Found by** a model as tester. Version 2 became version 3 of a name that had had only version 1.

**Cause.** The descriptions that corrections have replaced go with the scan, and take their numbers first.

**What was tried.** The scan kept its number, and descriptions that found none free below it got the ones above. At first a purge or a
further rename freed those numbers, and a run of racing edits saw one number on two scans. They were then kept as a gap in `skips`.
But release 0.7.0 gives out the number after the scan's own, whatever `skips` says, and another model as tester saw a number repeat in a
mixed cluster. That is worse than the bug, so the fix was undone before any release had it.

Waiting until every node is upgraded would not do, since a node may go back. Dropping the descriptions would end their undo, and keeping
their own numbers would repeat some. So we believed that a fix needed a new format level.

**Fix.** That overlooked that such a description is never current under its number, which only serves to pick it for `undelete`. So it need
not come from the name's count. If the scan keeps its number, a description whose own number the name has had is stored with 0. It is listed
under nine digits that are made from its id and epoch. No name counts that far, and every version floor lies above. When it is brought back
it gets the name's next number, under every release.

Storing the nine digits was rejected, since an earlier release's `undelete` would count on from them.

**Test.** `test_a_corrected_scan_keeps_its_number_under_a_used_name`, which was expected to fail, and `Renames.KeepEveryUndoUnderAUsedName`.
`Renames.GiveNoDescriptionANumberAboveTheScansOwn` guards against the undone fix. Both unit tests fail if every description takes a number.
A model as tester took a running cluster back to 0.7.1, and another to 0.6.0, node by node. No number repeated or fell in an `undelete`, rename, purge, rebuild, backup or restore.

**Cost.** An earlier release lists such a description as version 0, and can bring it back only while it is the latest. Its controller may
expire several of them at the time of the oldest. Two of a name's 30 can get the same digits, by a chance of one in two million.

# A rename changed a corrected scan's number

**Found by** a model as tester. Version 2 became version 3 of a name that had had only version 1.

**Cause.** The descriptions that corrections had replaced go with the scan, and took their numbers first.

**Fix.** The scan keeps its number. Descriptions that find none free below it get the ones above, and later versions pass over those. Dropping them would have ended their undo, and keeping their own numbers would have repeated some.

The first fix looked for those numbers among the deleted versions, so a purge or a further rename freed them. A run of racing edits
then saw one number on two scans. They are now kept as a gap in `skips`: `Renames.SpendTheNumberThatADescriptionGetsAboveTheScansOwn`.

**Test.** `Renames.KeepACorrectedScansNumberAndEveryUndoUnderAUsedName`. The expected failure that it replaces showed the bug.

**Cost.** A deleted version can have a higher number than the current one. A node of 0.7.0 or older can give that number again, and `undelete` then takes the later of the two.

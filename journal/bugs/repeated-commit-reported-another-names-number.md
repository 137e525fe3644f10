# A repeated commit reported the number that its scan got under another name

**Found by** the simulator, in seed 2,183 of `Drafts.RandomSchedulesKeepEveryInvariant`, and traced by a model. Version 8 of "b" was renamed, and became version 9 of "a". It was replaced there, and its undo ended. The ingest then repeated its commit, and was told that it had stored version 9 of "b", which never existed. No data was harmed. It has not been seen on real nodes.

**Cause.** A repeated commit of a version that has ended takes its number from the order to free it. That order is filed by the version's id, which a rename keeps, and has the number under the last name.

**Fix.** The order counts only if it is of the ingest's name. Otherwise the name's list of departed versions answers, as it did before and after the order's short life. No other reader of these orders gives their numbers to a client.

**Test.** `Renames.LeaveARepeatedCommitItsOwnNumber`, which failed without the fix. The seed passes too.

**Cost.** None.

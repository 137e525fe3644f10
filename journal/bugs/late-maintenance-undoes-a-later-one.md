# A delayed `maintenance` could undo a later one

**Found by** a model as tester. It was seen by reading the code. A paused node could take up a repeat after the operator had ended the window. A forced change of the key for pseudonyms had the same flaw.

**Cause.** These calls did not say which state they started from, as drains and settings do.

**Fix.** Both take a stamp from `cluster.stamp`, and are refused once it is overtaken. Their fields have their own names, since an older node answers with the settings' stamp.

**Test.** `Outcomes.ALateRepeatOfAnOperatorsChangeUndoesNoLaterOne`.

**Cost.** One more call for each command.

`token revoke NAME` had [the same flaw](late-revoke-takes-a-newer-token.md).

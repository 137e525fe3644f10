# A correction that came back with its disks undid later tags

**Found by** a model as tester, by reading how lost changes are repeated, and then on real nodes. `set --spacing` was lost in a forced rebuild, and `consent=withdrawn` was confirmed after it. When the nodes returned, the consent was `given` again.

**Cause.** The repeat took all attributes from the lost record, since the lost change may have set tags too.

**Fix.** It takes them only if the catalog has no edit that the record lacks. In that case it also passes a protection, since the lost history must have lifted it.

**Test.** `LostEdits.ARepeatedCorrectionUndoesNoLaterTag`, which failed without the fix.

**Cost.** If both histories have edits, the lost one's tags stay lost. No record says what the tags were when the two parted, so a merge could bring back a patient's name that either had removed.

A lost rename had [the same fault](a-returning-rename-undid-later-tags.md).

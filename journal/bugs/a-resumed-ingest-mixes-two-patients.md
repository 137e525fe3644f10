# A resumed ingest mixed two patients

**Found by** a model as tester. A link was pointed at the next patient during an ingest. After Ctrl-C it was put back, and the resumed scan
had 295 of the other's slices.

**Cause.** Progress was saved without a check of the source, which came only at the end.

**Fix.** Each read fails unless its file is the one that was stamped. See [the rule](../checked-reads.md).

**Test.** `FailedLooks.AReadFailsWhileTheSourceIsAwayOrIsAnother`. Seen to fail without the fix.

**Cost.** As for the rule.

**Not mended.** A draft that 0.6.0 saved is resumed as it is. A new key would also part old and new shares during an upgrade.

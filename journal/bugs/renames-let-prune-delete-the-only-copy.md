# Renames let pruning delete the only copy

**Found by** a model as tester. With 1,100 scans and renames during `backup --prune`, a living scan's copy was deleted.

**Cause.** A listing in pages misses a scan that moves from a later page to an earlier one, and absence was believed.

**Fix.** The backup's listing follows renames. Absence counts only if every page says that it did.

**Test.** `Tidy.AbsenceFromAListingThatMissesRenamesProvesNothing`. It tests new code, so it was not run on 0.6.0.

**Cost.** Nothing that was renamed and removed is pruned while nodes of 0.6.0 answer.

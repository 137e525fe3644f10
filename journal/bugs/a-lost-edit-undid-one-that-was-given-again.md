# A lost edit undid a later one that had changed nothing

**Found by** a model as tester, by reading the fixes that bring back lost tags and lost lifts, and then on six real nodes. Those fixes caused it, and no release has it.

1. A scan had `consent=withdrawn`. It was tagged `consent=given`, and a forced rebuild lost that.
2. `consent=withdrawn` was set again, and confirmed.
3. The nodes returned, and the consent was `given`.

In the same way a lost lift undid a later `protect`, and a lost lift and `rm` removed the scan. Each happened to 6 of 6 names, and to none before those fixes or without the forced rebuild.

**Cause.** A lost edit gives way if the catalog has an edit that the lost record lacks. But an edit that asks for what the catalog already shows was confirmed without being recorded.

**Fix.** On a version from below the `version_floor`, tags and protection are recorded as an edit even if they change nothing.

**Test.** `LostEdits.ALostTagGivesWayToOneThatIsGivenAgain` and `LostEdits.AProtectionThatIsGivenAgainOutlastsALostLiftAndRemoval`, which both failed without the fix.

**Cost.** Such an edit writes a commit record and a line of the audit log. Like any other edit, it keeps the scan's lost tags from coming back. A cluster that never gave up nodes by force has no floor, and nothing changes there.

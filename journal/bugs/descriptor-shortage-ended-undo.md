# A lack of descriptors freed deleted scans on empty disks

**Found by** a model acting as a tester. One node ran out of file descriptors for a few seconds. Its disks, which were over 90% free, showed no room, and
the controller freed for good every deleted version with an extent there.

**Cause.** A lack of descriptors or memory had the same code as a lack of space, and a disk reported no room in any state but `ok`.

**Fix.** A file's error keeps its number. A disk reports its measured room unless a write failed for want of space or quota. It still shows as `full`
during the shortage, with the cause beside it, since programs of 0.6.0 would take a new state for a disk that cannot be changed.

Reading found two more faults. A shortage during the trial of a disk that had failed a write replaced that fault, so its copies counted again. The
earlier fault now stands. And giving up one deleted version for room also ended all older ones of its name, wherever they lay. Only that one ends now.

**Test.** `Damage.ALackOfDescriptorsOrMemoryIsNoLackOfRoom`, `Damage.ALackOfDescriptorsDoesNotHideAFailedWrite` and
`Undo.KeepsAnOlderVersionThatTakesNoRoomOnTheFullNode` each failed before the fix.

**Cost.** None. A node that still runs 0.6.0 can report no room until it is upgraded.

# Undoing a correction, or a rename, brought back a removed name

**Found by** a model as tester. `undelete` of a correction restored `consent=given` and the patient's name. After a rename, `ls
--deleted` showed that name to the new prefix's readers.

**Cause.** Each description of the same voxels had attributes of its own, and a tag changed only the current one.

**Fix.** Every description has the attributes of the newest description of its voxels, which also covers what 0.6.0 stored.
Outdated values are erased from the others. The first idea was to copy new tags into all of them, but a large tag would then have
pushed deleted versions out of the commit record.

**Test.** `Tags.OutlastTheUndoingOfACorrectionAndLeaveNoTraceInARename`.

**Cost.** `undelete` no longer undoes tags that were set together with a correction.

# Tags and protection did not come back with their disks

**Found by** a model as tester, with random edits round `rebuild --force` on real nodes. The manual says that a scan is older "until their disks return". A lost `consent=withdrawn` or `protect` stayed lost if repair had moved the scan meanwhile.

**Cause.** A move stamps the name anew, so the returning records are outranked. The controller then repeats only changes that raised the version's number, and tags raise none.

**Fix.** The controller reads each record of a current version that is older than the version floor, and compares the lists of edits. If only the record has further edits, its tags and protection are taken. The record is then replaced, so it is read once. A version that takes its name back from another history keeps its own list where that is the longer, or an older record would seem to be ahead of it. That last part was found by reading, and has no test.

**Test.** `LostEdits.TagsAndProtectionComeBackWithTheirDisks`, which failed without the fix, and `ALostTagGivesWayToALaterOne`.

**Cost.** After a forced rebuild, one call and one write for each such record. A cluster that was never forced does no more work.

**Still open.** Only holders' records are read. If every holder was down at the change, as both of a tiny scan's can be, only commit records tell of it, and repair replaces those. On real nodes, two tiny scans among 240 names lost a change of protection after the fix. That this was their cause is inferred. `KnownIssues.ATagThatNoHolderHeardOfComesBackWithItsDisks` shows it. No fix was tried.

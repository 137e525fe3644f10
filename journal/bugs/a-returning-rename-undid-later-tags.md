# A rename that came back with its disks undid later tags

**Found by** a model, beside [the same fault in a correction](a-repeated-correction-undid-later-tags.md), and then on real nodes. A rename of "a" to "b" was lost in a forced rebuild, and `consent=withdrawn` was confirmed for "a". When the nodes returned, only "b" was left, with the consent `given`. A protection went in the same way.

**Cause.** When two names stored one version, the old one let go of it, and nothing passed to the new one. Their lists of edits cannot be compared, since a list stays with its name.

**Fix.** The old name's lost tombstone has the list that can be compared, and the version's holders keep it. If it shows that the rename is the only edit that the catalog lacks, and the new name has no edit of its own, the old name's tags and protection are the later in every respect. The new name takes them, and that is replicated before the old name lets go.

Always taking the old name's tags would be simpler. But a consent that was withdrawn in the lost history would then come back through any later edit of the old name.

**Test.** `LostEdits.TagsAndProtectionOutlastTheReturnOfALostRename`, which failed without the fix. `LostEdits.TheOldNamesTagsUndoNoneThatWereLostWithARename` guards the other direction. On six real nodes, 24 of 24 scans lost their tag and protection before the fix, and none after it. Another 24 that were tagged before their lost rename kept that tag.

**Cost.** Each node is asked for one record when two such names differ in their tags or protection. Between the rebuild and the controller's next look at the nodes, both names open, and the new one shows its old tags. Carried tags count as an edit of the new name. So if a lost edit of that name comes back still later, with other nodes, it gives way to them, as it would under one name.

**Still open.** The new name keeps its own tags and protection, as before, if the lost history has any other edit. No record says what the tags were when the two parted. `KnownIssues.ATagOutlastsTheReturnOfALostRenameAndAnotherEdit` shows it. By reading, the same holds if the new name had edits for an earlier scan, if the old one has had eight since, or if no node answers with the tombstone. And a spacing or an affine that was set under the old name does not pass to the new one. Those have no test.

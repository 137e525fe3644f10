# A tag reached what another scan had left behind

**Found by** a model as tester, in [the fix that lets tags follow a rename](a-tag-misses-a-former-name.md), before any release had it. Scans without pseudonyms were
stored as `inbox` and then renamed. The first patient's had been replaced once, and had `consent=withdrawn`. A second patient's was renamed and tagged `consent=given`.
An `undelete` of `inbox` then gave the first patient's voxels with `consent=given`. A load of racing edits showed it too.

**Cause.** The note of a former name said only where the scan's numbers ended, and not where they began. It also stayed with a name after the scan had left,
so the next scan of that name inherited it.

**Fix.** A name records its last number when an ingest or a rename brings it a scan that replaces none, and drops the earlier scan's notes then. Each note
has both ends. A version before them is reached only if it has the same pseudonym.

**Test.** `Tags.ReachNothingThatAnotherScanLeftBehind`, which we saw fail without the fix. `Tags.ReachEveryStayUnderAFormerNameAndAllOfOnePatient` shows what must still be reached.

**Cost.** A scan without a pseudonym that was removed and ingested anew, and then renamed, counts as another scan, so its removed version keeps its tags.
Under a scan's present name, a tag still changes a shared value in any deleted version that is not known to be another patient's.

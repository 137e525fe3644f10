# A later stamp brought back a removed scan

**Found by** a model, as tester, in two ways. A rack that had missed a removal was rebuilt by force, and repair moved the scan. When the other rack returned, the scan stayed for good.
Or the given-up rack was only cut off, and moved a scan that had been removed or replaced meanwhile. That version came back when the link did.

**Cause.** Ranks compare stamps first, and a move stamps a marker anew. So it outranked a tombstone that listed this very version as ended.

**Fix.** A version that a marked change has ended, by its id and its number, stays ended whatever the stamps. A rebuild takes its markers for void. The stocktake removes it again if a returning holder has the tombstone as its record.
A first attempt failed because the controller had overwritten that record by then. A holder now keeps it.
The next tester showed that the repeated removal lost the tombstone's number, so numbers were given again (`LateWitness.BringsBackARemovalWithItsNumber`).

**Test.** `GivenUpNodes.KeepARemovalThatALaterStampOutranks` and `GivenUpNodes.BringBackNoVersionThatEndedBeforeTheyMovedIt`.

**Option not taken.** A move could raise the stamp by one, and ignore the clock. Two histories could then give one rank to different layouts.

**A late node with no extent.** It had the tombstone only as a marker, which may be a stray of a removal that never took effect. Acting on that would delete on a guess. A record is written only once a change is marked,
so a removal now gives the name's keepers a record too (`LateWitness.BringsBackARemovalWithItsNumber`). That costs up to three more small files for each removal, which stay. At first a full keeper took none, to spare its room for markers. It now uses the margin that a full disk keeps free, and leaves the reserve of files to the markers (`LateWitness.BringsBackARemovalThoughItIsFullAndHeldNoExtent`).

**A name taken back.** A model, as tester, let the cut-off side replace a name that the other had ingested above the floor. Its later stamp won, and the number fell for good. A marker from below a floor that the name has passed
is now void, and of two rivals with a floor between them the higher has the name (`GivenUpNodes.TakeNoNameFromAVersionThatWasIngestedSince`). Putting the floor into the rank was not tried: a void marker could then not be outranked by a new stamp.

**A tombstone of 0.3.0.** It lists removed versions and abandoned ingests alike, with no numbers, and an ingest that a restored catalog abandoned may have been acknowledged. We first concluded that such a list can never justify a deletion.
That overlooked its length. Each number up to the tombstone's was committed and has ended, so a list with exactly that many ids holds no abandoned ingest, and an id's place is its number. Such markers now get their numbers when they are read
(`LateWitness.BringsBackARemovalOfAnEarlierReleaseUnlessThatIsAGuess`). Counting back from the end of a longer list would cover more names, but two racing ingests can make that wrong, so we did not.

**What cannot be mended.** The scan is shown until a holder or keeper is back, and for about a second more. And take a tombstone of 0.3.0 with version 1 and the list `[X, Z]`, beside a catalog that shows X. Either X was removed and Z abandoned,
or a restored catalog abandoned X, and Z was stored and removed. The bytes are the same, and in the second case X is an acknowledged scan that nobody removed. So X is kept.
`KnownIssues.ARemovalOfRelease03HoldsThoughItsNameHadAnAbandonedIngest` is expected to fail.

**An attempt that was undone.** We repeated the removal if X stood where its number allowed, and kept X as a deleted version for a day. The argument was that such a tombstone already freed X whenever it had the later stamp.
A model, as tester, showed in the simulation that this loses X in the second history: after the day, sooner if a node is short of room, and at once if deleted versions are not kept. Nobody would know to run `undelete`.
A scan that is listed again costs one `rm`, so the attempt was never released (`LateWitness.EndsNoVersionThatRelease03MayHaveAbandoned`, which failed with it). The freeing that it cited was [a bug of its own](an-id-without-a-number-was-freed.md).

**One more witness was sought:** the id under which a holder files the tombstone. If only a removal filed it under X, that would tell the two histories apart. But the source of 0.3.0 sends the same
tombstone under the id of every version that it frees, abandoned or removed. So both histories can leave it under X, and the proof stands.

A model then looked at two more, without building either. `origin_ms` tells two first versions of a name apart, but 0.3.0's markers have no such field. And the ids that X's own record lists as ended could be left out of the count, which would cover a failed ingest before X.
But if Z and X were both pending in a backup, Z can be abandoned in one history, and be stored and removed in the other. That would again delete X on a guess.

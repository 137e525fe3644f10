# Repair of a lost node waited for a trim

**Found by** a model as tester, on 8973bd1. A fifth node joined, and one was killed while the others freed what had moved. Extents had one copy for 169 s in place of 54, and for 792 s when one node's disks were slow. Nothing was lost.

**Cause.** A trim rewrites all that stays, which can take many minutes. The controller runs one job of a version at a time, and waited 120 s for it. After that the nodes refused the move's claims, since their trims still ran, and nothing could stop one.

**Fix.** The controller stops waiting once a holder is lost or has lost copies. A move away from a node that is down marks its claim as urgent, which stops that version's trim within a few reads. The claim is still refused until the trim has ended, so the proof on which copies are freed is unchanged.

**Tests.** `Repair.OfALostNodeDoesNotWaitForATrim`, `.NorDoesThatOfALostDisk` and `Trim.CanBeStoppedAnywhereAndTheNextOneFinishes`.

**Rejected.** If every claim stopped a trim, one that takes over 120 s would be stopped by its own retry for ever: `Repair.ALongTrimIsNeitherStuckNorStoppedByItsOwnRetries`.

**Such a trim also counted as stuck,** so `status --check` failed in healthy growth. A node that says that it is still trimming is now no failure, and is asked again every 11 s. The same test shows it.

**Cost.** The segment that was being rewritten is begun again later. A node of 0.4.0 ignores the mark, and holds up the move as before. So does a trim of another version in the same one of 256 slots.

**That fix was too narrow.** A second model as tester failed a disk of the new node, whose other disk then filled. That move is away from a node that is up, so it stopped no trim, and the trim meanwhile freed the old copies of what the disk held. Extents had one copy for 201 s, beside 184 s on 8973bd1 and 24 s with no trim.

**The general rule** replaced urgent claims. A trim rests on what the holders confirmed at its start, so it must stop when that is no longer so. Every repair first sends the trimming nodes a hash of the extents that are short of copies now. A node stops its trim if that differs from the set that the trim was given.

| Option | Outcome |
|---|---|
| Stop a trim whenever copies are missing | Not built. Full nodes need their trims to make room for that very repair, so each would be stopped for ever |
| Stop it if more extents are short than before | Not built. Ten mended and five newly lost would pass for progress |
| Stop it if the set differs | Kept. Each stop needs a new loss or real progress, so they end |

In the simulator the repair now ends within 40 s, where it had not after 5 minutes (`Repair.NorDoesThatOfALostDiskOnANodeThatIsThenFull`). With every node full, the old copies stay (`Repair.ATrimKeepsTheOldCopiesOfWhatIsLostWhileItRuns`).
A repair of a version with spare copies pays one more survey. A segment that is freed between the loss and the controller's noticing it is still gone; the extent then has its other holder, as after any single loss.

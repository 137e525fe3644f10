# Undoing, protecting, renaming and correcting

This was designed on release 0.3, and then written again on the catalog of 0.4.1. [The last part](#on-the-rules-of-041) says what changed, and overrides the rest.

## The problem

One mistyped `rm` or `--replace` was final, a scan that a paper cited could change, and recording a registration meant a new ingest. Every
remedy had to keep the rules of [custody](only-a-record-deletes.md): only a record deletes, the disks can rebuild the catalog, and version
numbers never go back.

## Where a deleted version lives

| Option | Why not, or why |
|---|---|
| Lengthen the grace period of the order to free it | The order is only in etcd, so a rebuild would lose the undo. Nothing repairs or moves garbage, so two drains would leave holes in it |
| Rename it to a hidden name | Repair would need no change. But each `rm` and replacement would be a rename, and would leave a tombstone for ever |
| **A list in its name's marker** | Chosen. Deleting and undeleting stay one change of one name, and the holders' records carry the list |

The controller's mirror files each deleted version as a subject of its own, so the same jobs repair, move and trim it. A drain waits for it. `status --check`
ignores it, or removing a damaged scan would not end the alarm. The list is bounded at 30 versions and 160 KiB, because every holder stores the marker.

A correction deletes the old version like a replacement, so it can be undone too. The two share their extents. Only the newest record of some extents follows their
moves, and the extents are freed when the last record expires.

A node needs room when under a tenth of its space is free. That alone would fail a large ingest into a half-full cluster, so an ingest also states its size,
and waits while the controller frees what is in its way. The controller does not know how well a version compressed. It guesses, frees, waits for the nodes'
next figures, and guesses again.

## Renaming

A version's id is a hash of its name, which is how a node checks a token's prefix without the catalog.

| Option | Why not, or why |
|---|---|
| Copy the extents to a new id | It takes as long as a repair, and twice the room |
| Keep the old name in the record, and check the prefix against that | The new name's tokens could not read it, and the old name may be a patient's |
| Trust whoever knows the id | The prefix would no longer be checked at all |
| **The record holds the id, and a keyed hash of the id and the new name** | Chosen. A node checks it once for each scan on a connection, and no frame changed |

Our first plan was to write both names in one transaction. But their markers are synced on different nodes, so a catalog that is lost in between leaves the scan under
both names or under neither, and a stray marker of one name is not outranked by later changes to the other. A rename is therefore four changes of one name each,
and whoever reads either name finishes it. A holder keeps a record for each name that its version has had, so the old name's numbers survive too.

## Repeats

A write that times out is sent again, and may arrive twice. `rm` names a version, but protecting and tagging change no version number, and a late copy of
`protect --lift` must not undo a later `protect`. Each edit carries a random id and the id of the edit before it, and the marker keeps the last.

## The labels flag

Reduced levels average values but pick labels. After the flag changes they would show label numbers that exist nowhere in the scan. Rebuilding them means
reading every voxel, so the version offers only its full level until the flag is changed back. Zoomed-out slices of it are slower, and right.

## The digest

| Option | Why not, or why |
|---|---|
| Hash the CRC-32 that ingest already takes | It has 32 bits and is linear. It is what scans from release 0.2 get, under a prefix that says so |
| SHA-256 of the voxels in order | Ingest sees blocks out of order, on eight threads |
| SHA-256 of each extent | The ingesting client states the digest, so it would prove no more, at several times the cost. We did not measure it |
| **The sum of each extent's 128-bit XXH3** | Chosen. It needs no order and no memory. It guards against accidents, and not against a forger |

## What we checked

On three nodes with 100 MB disks, a 64 MB scan of noise left each 53% full. After `rm`, the next such ingest waited about a second for the room, and succeeded.
At first an ingest's wish for room lasted 3 s. It then counted the ingest's own data, and freed a version that nothing needed freed. It now lasts 1 s.

Five bugs that we planted in this code were each caught by a story in `tests/control/edits_test.cpp`.

## On the rules of 0.4.1

That release added version floors, void markers, rivals and repeated removals. Each assumed that an id has one number and one name, and that a version which is not current has ended. We kept the list in the marker and the four steps of a rename, and changed the rest.

| Problem | Options | What we chose, and why |
|---|---|---|
| A removed version was not `ended` until it expired, so a rollback brought it back | List it as ended at once, and hold the freeing back; or teach `number_of` and `ends` about the deleted list | The second. With the first, one forgotten check frees data that can be undeleted. With the second, it keeps data too long |
| A marker on one node was void unless it was further on in version, removal or layout. An expiry or a rename's note raises none of them. And a stray purge *was* further on than an acknowledged `protect` | Raise the layout's epoch at every change; or count a marker's changes | A `serial`. A stray follows the last marked state, so any change marked since has a serial as high. The epoch would have mended only the first half |
| A renamed version must not come back under its old name | List it as `ended` there; or a list of its own | `departed`. An ended id is freed once no name stores it, which would lose a renamed scan whose new name a rival had taken |
| The first design kept a record for each name that a version had had | That; or one record for each id, and the old name's tombstone filed under the name's hash | The second. The shelf's index stays as it was, and a keeper has one tombstone for each name, where it had one for each removal |
| The pass was stored, so a new token key would have made renamed scans unreadable | A second secret in the settings; or make the pass at each open | The second. A stored secret could be lost in a second founding. Nodes need no pass to copy from one another |
| A rollback of most nodes loses an undelete, and the version then expires | | The stocktake repeats it from a holder's record, as it does a removal. If two names store one id, the record that was renamed more often wins |
| A fast clock ended the undo | The controller's monotonic clock alone; the agreed time alone; both | Both. With the first, a cluster that restarts daily never expires anything. With the second, setting a single machine's clock ends every undo. The agreed time is read once, to date a deletion |
| Room was guessed, wished for with a timer, and only by ingests | | One function frees the oldest version, asks the nodes again, and repeats. Ingests, moves, repairs and the planner all call it. It leaves the grace period alone, which readers are promised |

**What went wrong on the way.**

- The random schedules found that a commit which is repeated after a correction was told the correction's number (seeds 106, 219 and 1191; the usual 60 passed). We had foreseen the case and relaxed the oracle for it, which was the wrong response. The marker now keeps first numbers, and the oracle is as strict as before.
- Reading the merge of two histories again showed that a *corrected* version which gave way to a rival stayed behind as deleted, and so got no name of its own. The schedules have no rivals, so only a story covers it.
- Moves and repairs first asked for room for a whole uncompressed share. Mending one extent of a large scan could then have ended every undo. They now ask for what they will copy.
- A rename dropped the descriptions that corrections had replaced, as in the first design. A model, as tester, showed that this loses the original geometry for good. They now go with the extents.
- We first left deleted versions out of `under_replicated`. An operator who waits for 0 before the next disk would then destroy them unawares. They now count, unless they are damaged.

**Checks.** Seeds 100 to 1299 and 2000 to 2799 of both kinds of schedule pass, with edits in seven workloads of ten. Of 19 planted bugs, stories caught 18 at once, and the last got a story.
The older stories run with `keep_deleted_s` at 0, since many wait for data to be freed.

**Left open.** A listing is no snapshot, so one that races a rename can miss the scan. A token of the old name's prefix that kept the old nonce can still read the extents, as it can those of a deleted version.

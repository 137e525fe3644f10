# Storing marks

A ruler lived in the viewer's URL, and was lost on leaving the scan. A stored mark has to be as safe as a voxel, a scan may have 10,000, adding one must stay quick,
and a million scans without marks must cost nothing more.

## Where they are stored

The options that were turned down were judged by reading, and were not built.

| Option | Why not, or why |
|---|---|
| In the scan's description, as label names are | 10,000 marks are 2.5 MB, and a commit record is read by every open and stored by every holder. Each change would raise the epoch that viewers follow |
| Keys of their own in etcd | etcd may come back empty. It would take a second set of rules for copies, witnesses, repair and rebuilding |
| Extents of a hidden scan | Extents never change, so each mark would be an ingest and a version, with its garbage. Listings, backups and grants would all have to hide or pair it |
| A commit record for each mark | Every node keeps its commit records in memory and lists them at each election, and reading a scan's marks would confirm 10,000 names |
| Commit records as pages, by a hash of the id | No page knows the count. Five marks take five names, and a poll for changes must confirm all pages |
| **Commit records as the sheets of a log** | Chosen. A change writes one name, and a poll confirms one name, the last |

A *sheet* is a field of a commit record whose name starts with a control character, so no scan can have it. Such a record looks like that of a name whose only ingest was
abandoned. Replication, witnesses, repair of copies, the scrub, rebuilding and the replacing of outdated copies needed no change. Listings start after those names.

The log also gives undo, and a cursor for "what has changed". Its cost is that a node must read a scan's whole log once before it can find a mark. Nodes keep 64 MiB of logs.

A log that only grew would end at a wall, which a script that redraws 10,000 marks a day would reach within weeks. So the sheets form a ring of 1,024, and each new sheet begins
with the live marks of the one that will be overwritten next. That needs no job, no timer and no write to two names.

## Whose they are

| Tied to | Why not, or why |
|---|---|
| The name | A rename would move up to 1,024 records, and the next scan of the name would find them |
| The version's id | They would be lost by a replacement |
| A pointer that the first mark sets | It cannot tell which deleted versions were the same scan. An `undelete` would drop marks, or give them to another scan |
| **The lineage: the id of the first version, which a replacement inherits** | Chosen. It costs a replaced scan one number, and any other nothing |

A rename leaves the replaced versions under the old name. If they kept the lineage, purging that name would erase the living scan's marks, and undeleting one would show them
past a token's prefix. So they get a lineage of their own, and rejoin if the scan is renamed back. A rival that gets a name of its own is parted likewise.

## Erasing

Emptying the sheets in the purge's own transaction could lose them: the sheets might be replicated and the purge not. An order under `garbage/` is lost with the catalog. So the
commit record that ends a lineage lists it, and the controller empties the sheets and then the list. Only a lineage with `has_marks` is listed, so other scans' purges are as they were.
Reading marks does not trust that flag, since a forced rebuild can lose it.

## Who may mark

Letting `read` mark would have given every existing read token, and so every nightly backup and shared viewer link, a way to write. `mark` is a step on the ladder between `read` and `ingest`.
It changes only its own marks. Every change also names the revision that it saw, which protects one person's two tabs too.

A repeat is recognised by its content: the log has the next revision, by the same person, with the same result. So there is no ticket and no second round trip, and a proxy may repeat a request.

## Backups

The marks are a file inside the scan's copy, so the rules for keeping and pruning copies cover them. A listing names the scans that have marks, so the others cost no call.
A backup keeps a mark that the cluster merely lacks, and a restore never undoes a later change. The folder's format rises to 2 with the first mark, which keeps out release 0.7.2.

## What the first version got wrong

| Fault | How it showed | Now |
|---|---|---|
| A holder that was down at a scan's first mark kept a record without `has_marks`, since the epoch does not rise | 2 of 200 random schedules | The controller sends the record again to holders whose own is older than the flag |
| After a forced rebuild the marks came back with their nodes, and the flag did not. A backup would have skipped them, and a purge left them | A story written for the known issue below | The flag is replayed as lost tags are |
| A call was bounded by the size of its changes. Removing 100 of the longest marks is 6 KB of changes and a 4 MB transaction | By reading, and then etcd refused it | A call takes changes until their marks pass 64 KiB, and the client sends the rest |
| A new sheet whose copies filled it took no change. With 20,000 untouched marks, one edit had to copy them all first | After about 1,000 sheets on a real cluster, an edit failed after 10 s | Such a sheet takes one call's changes too. The slowest of 1,100 calls took 1.6 s |
| Callers on one node raced for the last sheet | Of 16 at once, the slowest took 3.3 to 9.6 s | They take turns. The slowest took 1.8 to 5.5 s, on a machine that was three times as busy. They are not merged into one write |

## Nodes that were given up

If more nodes were given up than may be missing, and the scan was marked before they returned, the new sheet outranked theirs, and their marks were lost. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Merge when a node's sheet is overwritten | The node would have to keep the loser under another name, and a job to fold it in. That is new recovery code for commit records, which scans depend on too |
| Skip some sheet numbers, as version numbers are skipped | Any gap can be too short, and a ring that has gone round has no free slots |
| **A log for each `version_floor`** | Chosen. No name is written by both histories, so the ordinary rebuild brings the old sheets back |

A book shows its earlier logs before its own, so a change that was made meanwhile wins. Two things follow. A removal must be carried round the ring while an earlier log has the mark,
or the mark would return. And a cursor holds a digest of the earlier logs, so a follower gets the whole list when they grow. A cluster that never gave up nodes reads and writes as before.

## A version that names no patient

Only neighbouring versions were compared, so Ann's marks passed to Bo's voxels through an array with no attributes.

| Option | Why not, or why |
|---|---|
| End the lineage at the nameless version | A script that stores a filtered copy in place would lose the marks after a day |
| Compare with the deleted versions | They expire, and a guess after that either leaks or loses |
| Keep the attributes | The replacement may have been meant to remove them |
| **Keep their hashes, keyed and salted, in the record** | Chosen. Only a marked scan has them, and they match no other scan's |

A tag is the operator's word that the scan is that patient's, so it parts no marks from their scan.

## Checked

| What | Result |
|---|---|
| Random schedules in the simulator, with lost catalogs, disks and nodes, beside renames, replacements and purges | No mark was lost in 200 before those fixes, and 300 others passed after them |
| Three writers on four real nodes, while nodes were killed one by one and all at once, one was wiped and one drained | 331 confirmed, and all of them listed unchanged |
| 20,000 marks and 37 MB of edits, so that the ring went round; then a restart | The same marks. The first list took 4.1 s. After a purge with a grace of 2 s, no file had their text within 60 s |
| A viewer's slices, without and with about 8 marks a second on its scan, three times by turns | Medians of 1.8 to 1.9 and 1.8 to 2.0 ms; p99 of 6.0 to 7.6 and 7.7 to 7.9 ms. The scan's description did not change |
| 51 respellings of a file of changes | None was misread. 19 were refused with their cause |
| A cluster of 0.7.2, upgraded | Marks stayed through that release's `ingest --replace` and `rename`. Its `backup` and `restore` refused the folder once it held marks |

A power cut was stood in for by killing every process, which drops no unsynced bytes. Sheets are synced by the code that syncs all commit records.

## Times

`benchmarks/marks.py`, on four nodes that shared two cores with the client, on a machine whose 32 cores had a load of 60 to 200. So only the ratios mean much. The
ranges are over three runs, of which the first came before the turns, and the last also shared its cores with a test suite and was cut short. Medians are in milliseconds.

| | Commands | Python | HTTP, from Python |
|---|---|---|---|
| Open the scan, for comparison | | 6 to 15 | 9 |
| Add a ruler to a scan with none | 90 to 191 | 50 to 137 | 55 to 56 |
| Add one to 10,000 | 70 to 183 | 58 to 133 | 55 to 115 |
| The same, 16 at once | 856 to 2,061 | 561 to 1,419 | 1,371 to 1,575 |
| Add 10,000 | 4,700 to 14,200 | 6,900 to 12,400 | 5,300 to 9,300 |
| List them | 690 to 1,181 | 482 to 526 | 474 to 630 |
| Ask what has changed | | | 29 to 43 |

A change is two synced writes to etcd, a synced line of the audit log and a synced commit record, one after another. They were not timed apart.

# The features of 0.8.0 beside the old ones

Earlier features failed where they met rename, undo, purge, backups, repair, grants and upgrades. So a tester who wrote none of 0.8.0 tried each new
feature at those places, with the released 0.7.2 (`dbc9d368`) as the old node, client, gateway and backup program. The tester was a model.

The clusters were local, with two to four nodes and scans of under 2 MB. The machine was overloaded, so nothing was timed, and each story ran once.
Voxels were compared byte for byte with seeded arrays. Pictures were compared with those made before each step, and not with another program's.

## What broke

**A backup of 0.7.2 made saved frames unrestorable. This is fixed.** A `scan.json` with frames has a `type` that 0.7.2 refuses. That release reports
any record that it cannot decode as "fails its checksum; add --verify to make it anew". With `--verify` it wrote a record with no scan, and then could not copy the scan.
The voxels stayed in the folder, but the record's description was gone, and `restore` of 0.8 said "the backup holds no copy of it". That hit both scans that had been
saved with frames and still had their names. The next backup with 0.8 mends the record, if the cluster still exists.

Now the folder's label goes to format 2 before the first record with frames is written. The label is written in place, since it is also the lock. The real 0.7.2 then refused
`backup`, with and without `--verify`, `--prune` and `--adopt`, and `restore`, and no byte of the folder changed.

| Option | Why not |
|---|---|
| Format 2 for every folder that 0.8 writes | One run of 0.8 would stop the nightly backups of a machine that is not upgraded yet |
| Format 2 for a curve too | The same, to save only a default picture. With frames, those nightly backups fail already |

These stay open, in [known issues](../../docs/known-issues.md):

- A backup or restore of 0.7.2 drops a window's curve with no word, even from a record that 0.8 wrote. Five restored pictures were up to 31 to 162 grey levels out.
- A backup of 0.7.2 calls a scan with frames "removed" if it is past version 1. We feared a silent skip. But it tries five passes and exits with 1, and `--prune` deleted no copy.
- A series that is renamed out of an `add` token's prefix and then grows is skipped. A client of 0.7.2 with a prefixed `ingest` token does the same.
- Python's indexing across 40 frames on slowed disks reported a loss in the last one after 5 s.
- A class that opens its HDF5 file for each read hides a missing source.

## What held

| Story | Result |
|---|---|
| Roll four nodes from 0.7.2, and one back and forth again, with old and new ingests at each step | An old client, a new client and an old gateway cut 637 slices meanwhile. None failed or was wrong. All 15 scans then matched, through both clients. This also ran old and new nodes on one etcd cluster |
| Use new features during the roll | Frames, groups, several prefixes and `add` were refused. A curve was left out with a note. `audit` named the two old nodes as gaps |
| Restore a backup of 0.7.2 into a new cluster | All five scans matched, and `info` differed only in the time of creation |
| Rename, correct, remove, undelete, purge, back up, prune and restore frames; the same but for purge with five curves | Voxels and pictures matched |
| Replace a plain scan with frames that an old gateway has served | The gateway refuses it, and shows no old pixels |
| Import an earlier or a single time point over a gated series, with old and new clients | The scan was never replaced |
| Seven tokens with several prefixes, groups or `add`, through old and new clients and an old gateway | Each got only its own scans. A change of a group ended a link and an open WebSocket's reads on the old gateway |
| `backup --prune` of an admin's folder by five such tokens, old and new; and after a group was changed or removed | No copy was deleted |
| `import` with `add` after growth, rename, purge, protection, lost slices, a taken name and a restore | Nothing was overwritten or revived |
| The audit trail after a purge, a backup, two restores and `--adopt` | The purged scan's events stayed, once each. The trail held neither the patient's name nor their id |
| Delete all segments of a running node, idle and during ingests | `status` saw it at its first call, and repair brought them back. The frames matched with another node killed |
| Delete every node's `catalog/`, and start again | Frames, a changed group, a removed group, a revocation and the trail came back |

Backups hold no groups, as [the manual](../../docs/security.md#groups) says. A restored cluster lists none, and a token whose groups do not exist is refused.

## Small things, not changed

- An old client's `set`, `rename` and `undelete` of a scan with frames take effect, but exit with 1 for a "malformed reply" that names release 0.8.
- During a roll, `group set` that reaches an old node says only `unknown method`.
- After a restore into a new cluster, `audit` says that nodes "lost their log", since the new nodes have the old ones' ids.

## Not tried

The viewer, Neuroglancer, the Python package of 0.7.2, TLS between clients and nodes, racks, real disks, full disks, power cuts, splits, `rebuild --force`,
large scans, the trail at its size limit, and frames from formats other than arrays and DICOM. Files were deleted behind a node only as whole segments, and never at the same instant as its own write.

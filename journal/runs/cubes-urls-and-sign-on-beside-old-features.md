# Cubes, narrow scans, URLs, labels, DICOMweb and sign-on beside the old features

A tester who wrote none of them tried these features from the manual, where they meet rename, undo, purge, backups, repair, grants and an upgrade. The tester was a model.
The program was `c28abed7`, and the released 0.7.2 (`dbc9d368`) was the old node, client, gateway and backup program.

All clusters were local, on three cores of an overloaded machine, so nothing was timed, and each story ran once or twice. Voxels were compared byte for byte with seeded arrays, and slices with
the NumPy model of the tests. Buckets and web servers were the tests' own, on loopback, and the provider was Glewlwyd.

## What broke

| Fault | State |
|---|---|
| [A gateway of 0.7.2 served a removed or purged scan](../bugs/old-gateway-served-a-removed-scan.md) once a new scan was renamed to its name | Fixed |
| `rename`, `set` and `undelete` of 0.7.2 changed a new scan, and reported a failure | Fixed, in the same entry |
| [A restore let a barred person read again](../bugs/restore-reopened-ended-sessions.md), and reopened links | Fixed |
| [A header on a server could have a local file stored](../bugs/remote-header-read-a-local-file.md), or get another file's voxels | Fixed |
| A `backup` of 0.7.2 drops the names of labels from a copy that 0.8 saved | A known issue, as for a window's curve |

Three refusals are right, but poor. In a mixed cluster `group set` can say only "unknown method". A Zarr whose chunks are sent with `Content-Encoding: gzip` is refused for their length.
One scan of `uint64` makes DICOMweb refuse its whole study's metadata and files, though the other series can be read one by one. [All three were mended later](the-browser-crowds-and-python-as-a-user.md).

## What held

**A rolling upgrade.** Six nodes in three racks, with caches of 1 MB, went from 0.7.2 to 0.8 a rack at a time. An old and a new gateway, and an old and a new command, cut random planes throughout. They included slabs,
zooms from 0.2 to 3 and planes on the borders of extents, in six types and scans of up to 46 MB. Meanwhile two old nodes each lost a disk, and a new one a disk's segments. At level 2 a node was lost, another added, all scans rebalanced, and a node killed.
All 1,917 slices were exact, and none failed. All 14 scans exported exactly after that, after a rebuild of the catalog, and after a restore into a new cluster.

**Narrow scans, shared commits and repair.** Six threads of one client stored, replaced, renamed, removed, undeleted, purged and read scans of random sizes, up to 18 MB. Faults came one at a time.

| Nodes | Operations | Faults and changes | Failed or wrong |
|---|---|---|---|
| 9 | 2,816 | 13: a wiped node, lost disks, a dead rack, killed leaders of etcd, drains, rebalances, three copies, a backup | 0 |
| 26 | 786 | 6: a paused node, three copies, a backup, a rebalance, a dead rack, a killed leader | 0 |

An undo that found nothing to undo is counted too. Each time, exactly the expected scans were listed, and all were whole. That held without a rack too, after a rebuild of the catalog, and after a restore.

**DICOMweb.** UIDs lasted through a rename, an undelete, the undo of a correction and a restore. A scan that was another group's, removed, purged, corrected or renamed out of the prefix gave nothing,
from six kinds of URL that had just served it.

**Sign-on.** A group's loss of a grant ended HTTP, DICOMweb, links and an open WebSocket's slices within a second. A restore brought back neither that grant nor a removed group. A sign-out held on a node that was down for it.

**URLs.** Keys with spaces, `+`, `%`, `#`, `?`, `&` and umlauts were read exactly, by S3 and HTTPS. A web page in place of a chunk was refused, even with `--absent-is-blank`. No file of the cluster or the backup held a URL's password or query.
A repeated `import` of a bucket respected renames, removals and purges, also in a restored cluster. `test_urls.py` and `test_chunked_arrays.py` passed.

**Labels.** Ids of 2⁵³ + 1 and 2⁶⁴ − 1 kept their voxels, names and colours through a rename, an undo, a removal, three export formats and a restore. After a purge and a pruning, no file held a label's name.

## Not tried

Browsers, real hard disks, TLS between nodes, going back to 0.7.2, and faults that overlap.

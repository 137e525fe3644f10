# Backup and restore

**The problem.** Two lost nodes can take both copies of an extent. The only advice was to keep the source files or exports, and an export of OME-Zarr
turns the voxels, refuses a tilted scan, and knows no version or attribute.

## The format

| Option | Why, or why not |
|---|---|
| The nodes' blobs | Cheapest to copy, but only this program could read them |
| NIfTI | Other tools know its geometry, but it rounds the affine to 32 bits, and a compressed one cannot be resumed or read by boxes |
| **OME-Zarr in the scan's own order, beside a record** | Chosen. The writer and reader existed, and the checksum taken at ingest applies to it directly |

A restore takes the description from the record, which has its own checksum, and only voxels from the image. The general reader would have narrowed a `uint32` scan's type.
Coarser levels are left out, since an ingest makes them again. Folders are named by a hash too, because a backup's file system may ignore case.

## Resuming

A note says how many planes are whole. It is not kept in step with the chunks' syncs, so after a power cut it may be ahead of them. Every copy is read back
against the checksum before the record names it, and one that fails starts afresh. That one rule covers torn chunks, a wrong note and a bad disk.

## What is never done on a guess

A name that the cluster lacks may have been removed, or the cluster may be new. Only a tombstone marks it as removed, and only `--prune` deletes. Otherwise one
nightly backup of an empty replacement would erase everything. The same tombstone keeps a restore from bringing back a scan that was removed on purpose.

A restore names the version that it replaces, and the commit compares it. Without that, mending could overwrite a version that arrived meanwhile.

A floor passed with each ingest would have kept the numbers of restored scans, but not those of removed ones. So `scan.reserve` raises a name's tombstone, and an ordinary ingest follows.

## Giving way to viewers

Nodes pace an ingest by how busy their machine is, and let it take a third of an idle one. A backup is in no hurry, so it has a plainer rule: while
any node is cutting tiles, it moves 8 MB/s of voxels for each node. We did not measure it without that. These are p99s in ms from `benchmarks/backup.py`, with 30 viewers:

| Session | Alone | Backup | Restore |
|---|---|---|---|
| 1 | 28.8 | 179 | 32.9 |
| 2 | 29.0, 29.5 | 261, 27.5 | 35.5, 38.3 |
| 3, with restores at a third of the rate | 34.0, 28.7, 29.4 | 438, 30.1, 30.0 | 31.1, 31.2, 30.6 |

In sessions 2 and 3, where we looked, the first backup had one burst of late slices, 6 to 9 s in. We guessed at the guest's first touch of memory, but touching 100 GB
beforehand changed nothing. The burst comes about 60 s after the benchmark has replaced an 8.6 GB scan, and 60 s is when all nodes free a replaced version.
The benchmark now frees it earlier. It has not been run on an idle machine since, so that cause is not confirmed.

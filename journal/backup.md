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

A name that the cluster lacks may have been removed, or the cluster may be new. Only `scan.state`, which is as sure as an open, marks it as removed, and only `--prune` deletes. Otherwise one
nightly backup of an empty replacement would erase everything. The same tombstone keeps a restore from bringing back a scan that was removed on purpose.

The first design had five more ways to lose a copy. All were found by reading.

| Fault | Now |
|---|---|
| It asked for a hint, which may be unsure or a stray marker | It asks the catalog |
| Another cluster's namesake pruned a scan | The folder names its cluster, and `--adopt` hands it over. Adopting by itself when the voxels match was rejected: a test cluster restored from the backup would match too |
| An unreadable record counted as blank | It is a failure until `--verify` |
| The old version was pruned though the new copy had rotted since its check | Pruning reads the copy that stays |
| A copy that failed `--verify` was trusted again if its replacement was interrupted | The record says `suspect` first |

A rename looks like a removal. So removals are read before the second listing, which then has each new name, and a renamed scan is pruned only if every copy succeeded.

A restore names the version that it replaces, and the commit compares it. Without that, mending could overwrite a version that arrived meanwhile.

A floor passed with each ingest would have kept the numbers of restored scans, but not those of removed ones. So `scan.reserve` raises a name's tombstone, and an ordinary ingest follows.

## What larger inputs showed

These ran on two cores that the nodes shared. Of 105 MB and 1,049 MB, a backup took 0.85 and 3.7 s, and a restore 0.9 and 5.2 s.

Small scans mostly wait for syncs. Taking eight at a time cut the backup of 220 from 4.6 to 2.2 s, and their restore from 29 to 15 s.

A restore takes 4.7 s of CPU for each GB, against 1.2 for an ingest, since extents of 31 cross chunks of 64, which are then decoded two or three times. That is not fixed.
Looking for its cause found a crash. The general Zarr reader turns to whole planes once a row of chunks outgrows its memory, and the check still asked it for boxes. Copies are now always read by boxes.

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
The benchmark now frees it earlier. It has not been run at that size since, so that cause is not confirmed.

It was run with 6 nodes, 4 viewers and the backup all on two cores of a busy machine. No burst came in six rounds. But compressing at ordinary priority delayed the nodes, so those threads are now nice.

| p99 in ms | Alone | Backup | Restore |
|---|---|---|---|
| Ordinary priority | 5.0, 8.0, 12.4 | 8.8, 13.2, 32.1 | 10.1, 13.3, 12.2 |
| Niceness 15 | 12.9, 8.8, 11.4 | 10.3, 12.8, 17.1 | 19.7, 12.5, 13.2 |

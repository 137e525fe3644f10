# Disks that compute their blobs

## The problem

The archive is 6,000 scans of 45 TB, and no test machines hold that. Blank planted scans have the true counts, but blobs of a few bytes, so they test neither caches, bandwidth nor a repair's bytes.

## The design

| Question | Choice | Why |
|---|---|---|
| Where is the fake? | Under the store, as a `FileSystem` | Indexes, checksums, queues, trims and the scrub all stay real. So do the files' names, since listing them has been a cost |
| How are 750 million lengths known? | The phantom repeats every 8 extents | 512 blobs serve full resolution, and 64, 8 and 1 the lower levels |
| How do scans differ? | Each lifts its voxels by a constant | That commutes with halving and changes only a blob's first word. An offset in space would need new lower levels for each scan |
| Far faces? | They have whole blobs, and sides are multiples of the last level's factor | Readers ignore the surplus. Coding the true faces would take minutes on each node |
| How does the file system know a segment's blobs? | The file lists them, in 8 bytes each | It needs neither the catalog nor a manifest, so a new node needs nothing |
| What of a repair's writes? | They are real until the segment is sealed. If every blob is then found in the table, only the list is kept | A wrong byte, or any other scan, is simply stored. Nothing can be lost |
| How do scans enter the catalog? | By a real begin and commit, with one call to each holder between | Writing to stopped nodes would repeat the rules of placement and records |
| How are they kept from users? | The cluster's id begins with `computed-`, and the store derives its files from that | There is no option that could disagree with the disks. Labels already keep out other clusters' nodes |

## Against real files

A unit test compares every level's voxels with the reference, and every whole extent's blob with an ingest's. Then one scenario ran on both kinds of disk, by turns:
six nodes with caches of 4 MB, 1.6 GB of scans, four viewers, and disks modelled at 200 MB/s. The real files were on ext4. No slice was wrong.

| | Computed | Real |
|---|---|---|
| Reads a slice | 255, 254, 253 | 257, 255, 253 |
| Disks busy | 38, 39, 38% | 39, 38, 38% |
| p50 in ms | 15.2, 16.9, 19.7 | 16.8, 17.2, 17.8 |
| p99 | 31, 32, 37 | 32, 33, 40 |
| The nodes' CPU, ms a slice | 14.8, 16.6, 15.2 | 14.4, 12.8, 13.4 |

So a computed read costs a little more CPU than a real one. It copies and checksums a blob on the serving thread.

## True counts on one machine

Eight nodes of eight computed disks shared three busy cores, and held 6,000 scans of 1.5 TB. That is each node's true share: 247 GB with both copies, in 33,000 segments. This was one run, before scans had a width.

| | |
|---|---|
| Real space | 2.7 GB in all |
| Loading | 236 s |
| Two peak viewers | p50 19 ms, p99 139 ms, none wrong |
| A full restart, until nothing was unaudited | 11 s |
| The largest node's memory | 434 MB after the load, with a cache of 128 MB, and 207 MB after the restart |
| `status` | 0.2 s at rest, 4.4 s just after a node's death, then 0.6 to 0.9 s |
| That node's repair | 2.2 GB of 247 in its first minute, and rising. It was not run to its end |

## What they cannot show

Real seeks, rot, cold folders, full disks and real compression. An extent that is misplaced by a multiple of 8 on every axis has the right voxels, though its checksum still names it.
A planted segment is wholly sorted, where a writer leaves stretches. An open segment takes 24 bytes of memory for each blob, which a real one does not.

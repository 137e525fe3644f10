# Laying out a scan for long reads

## The problem

[Joining reads](flat-and-joined-reads.md) took an export from modelled hard disks from 2% of their bandwidth to 9%, where the aim was 40%. Over half of what it read was gaps,
since a file mixed first and second copies in the order of their arrival. And neighbouring extents lay on different disks, so a slice could seldom join two.

## The order in a file

| Option | Verdict |
|---|---|
| Two files on each disk, for first copies and for others | No memory, but twice the files and syncs, and the ingest's disorder stays. Not built |
| Sort and write a batch at a time | Stretches of half the buffer. Not built |
| **An elevator: hold some back, write the next higher key, and wrap round** | Stretches of about twice the buffer. Levels separate by themselves, since their numbers differ |
| Sort only on disks that seek | A real hard disk that is written in order looks like flash, so the node cannot tell when it matters |

A disk's writer holds back up to 8 MiB, and at most half of what it has received, so that a small scan's seal is not late. A process holds 64 MiB. The node learns the layout when the writer opens.
What a repair copies is sorted too, but its first copies are not set apart.

The first version gave a slow disk twice its former share, which an existing test caught: blobs were dealt before the disk could push back. A lagging disk's held blobs now go to the others.

**It costs CPU.** A blob is copied once more, through memory that has left the cache. Three nodes of eight disks in tmpfs took 2.8 to 4.2 s of CPU for a gigabyte, against 2.4 to 3.0 s
when they held nothing back. On 32 quiet cores, loading 11.3 GB took 5.0, 5.2 and 5.3 s, against 8.1, 4.5 and 4.4 s before.

## The export

Three nodes of two modelled disks (180 MB/s, 8 ms a seek) shared three busy cores with the client. Each row is three exports of 1024 × 1024 × 600, which was ingested before the disks were slowed.

| Step | Share of the bandwidth |
|---|---|
| Sorted with 4 MiB, runs of four extents, and one long read at a time | 25, 28, 28% |
| And reads of 4 MiB, 512 blobs in a node's queue, and 4 MiB of backlog | 27, 30, 30% |
| And twice the client's window | 35, 40, 40% |
| The same with reads of 2 MiB; of 1 MiB | 34, 38, 36%; 29, 31, 32% |
| The same with the old backlog of 256 KiB, past which blobs are dropped and read again | 29, 32, 32% |
| Sorted with 8 MiB | 36, 40, 41% |
| With 16 threads in the client, and four times its window | 28, 27, 28% |

The window is doubled by charging a blob half of its voxels' bytes, which is its usual size. We suspected that steering split the streams, but turning it off changed nothing.
A disk that had been fast and then began to seek was judged to be bound by its bytes, and got no joined reads for a minute: 5%. That judgement now allows for a seek.

`benchmarks/hard_disks.py` ingests onto the slow disks too, and times the first export. These are three runs each, by turns with 302beffd.

| | 512 × 512 × 400: before | Now | 1024 × 1024 × 600: before | Now |
|---|---|---|---|---|
| Export, share | 9.1 to 9.9% | 16.6 to 17.8% | 10.0 to 11.3% | 30.4 to 30.8% |
| Export, MB read | 296 to 308 | 117 to 123 | 1,554 to 1,601 | 688 to 690 |
| 20 patches, s | 1.08 to 1.11 | 0.62 to 0.67 | 1.37 | 0.68 to 0.76 |
| Cold oblique slice, s | 0.35 to 0.41 | 0.21 to 0.22 | 1.31 to 1.35 | 0.66 to 0.77 |
| MIP, s | 1.35 to 1.42 | 0.76 | 12.3 to 12.6 | 6.0 to 6.1 |

**The aim of 40% is missed there.** The gaps are gone, but a read averages 0.7 MB, against 1.2 MB in the best row above. Only a node's first export is so slow: with these sources, two clusters gave 30, 38 and 37%, and 30, 41 and 40%.
We think that the first disk to make wide runs then seems to lag behind its neighbour, and so loses them. A disk among others that seek now keeps them, but **that change has not been timed**.
Reads are also short because the client's ten blocks each bring about half a megabyte for a disk. A read-ahead in the store would not depend on the client's window, and is the next thing to try. The small scan also pays for the command's start.

## Neighbours on one disk

With [whole cubes](whole-cubes.md), runs of consecutive extents share a disk, and the runs take the disks in turn. A layout names a lost disk's extents by that rule, so older layouts keep theirs.
These are cold oblique slices on six nodes of eight [computed disks](computed-disks.md), two runs each. Times are medians in ms.

| Extents in a run | Reads, 1024² on flash | Time | With a disk at 20% | 2300² on flash | 1024² on hard disks |
|---|---|---|---|---|---|
| Each by itself | 1,443, 1,450 | 34, 32 | 32, 33 | 110, 106 | 281, 242 |
| 2 | 1,184, 1,204 | 35, 33 | 35, 33 | 112, 102 | 261, 240 |
| **4** | 1,056, 1,055 | 34, 32 | 35, 32 | 108, 99 | 215, 208 |
| 8 | 962, 979 | 35, 33 | 34, 33 | 105, 93 | 190, 194 |

On flash the time is that of the bytes, so only the count falls. Four blobs fill the longest read on flash, and longer runs make a disk's share lumpier.
A scrub gains little, since the extents that it newly enters are seldom neighbours. On 32 quiet cores, `disk-bound` with a cold start and a disk at 20% gave this, by turns:

| | Before | Now |
|---|---|---|
| p50 in ms | 13.3, 13.2, 13.3 | 12.9, 13.5, 13.2 |
| p99 | 36, 29, 36 | 31, 34, 31 |
| p99 beside the slow disk | 49, 33, 51 | 40, 41, 39 |
| Reads a slice | 150, 145, 151 | 135, 145, 134 |
| Dropped, of 2,333 | 1, 0, 6 | 1, 5, 0 |

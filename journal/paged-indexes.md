# Indexes that are read in pages

## The problem

A node read and sorted a version's whole index, at 16 bytes an extent, into a cache of 64 MiB. On six nodes a 4 TB scan gives each 30 million entries. One load took 2.3 s,
and any other scan evicted it. So the cost followed the size of the scans in view, however little of them was looked at.

## The design

A segment's index lists its records in the order in which they arrived. An ingest sends each level in nearly rising order, so 256 consecutive entries, a *page*, cover a few short ranges of extents.
A *page table* keeps those ranges, with each page's checksum and first offset. A read loads a *window*: the entries of about 1,000 neighbouring extents, merged from all segments. A window is the same
`Index` as before, so finding the newest sound copy, salvage and repair did not change. A version with up to 16,384 entries on a node is one window.

| Option | Why not, or why |
|---|---|
| A larger cache | Three 4 TB scans would take 1.4 GB a node, and each first slice 2.3 s |
| A whole index in 4 bytes an entry | It still follows the scan's size |
| A new segment format, with its index sorted by cube | The best for jumps across the x axis, as below. But the store would need each version's shape, old scans would gain nothing, and a segment that is sealed every minute holds only two to six layers of a huge scan anyway |
| Caching pages as they are, unmerged | A cold read would cost less, but every warm read would search a page of each disk |
| **A table over the present format, and merged windows** | Chosen. It is derived for old segments in one pass, so they gain too |

Only the chosen one was built. An audit reads 64 windows at a time and caches none, so it does not evict what viewers use.

## What it gains

Every scan here was **planted: true indexes, and no voxels**. A read then costs 1.5 µs, so these ratios are the worst case, and dense voxels would hide most of the difference. We have not measured that.
The machine was a 32-core guest at a load of 30 to 110, with disks in tmpfs.

`index_bench` times one node's reads for slices of 2,048². This is µs of CPU a read, in single runs.

| | First read, ms | Scrubbing along x, y, z | Jumping along x, y, z |
|---|---|---|---|
| 60 GB on 6 nodes, before | 33 to 36 | 1.0 to 1.6 | 1.1 to 1.8 |
| The same, after, in turns with that | 2.5 to 15 | 1.0 to 1.6 | 1.0 to 1.8 |
| Three of 4 TB on 6, before | 2,309 | No 600 slices ended in 18 s | |
| The same, after | 45 | 2.9, 3.1, 2.3 | 12.9, 8.4, 2.1 |
| 60 GB on 240, after | 1.1 | 2.8, 1.5, 1.5 | 1.7, 1.6, 1.5 |
| Ten of 16 TB on 240, after | 169 | 3.0, 2.4, 4.9 | 15.7, 16.4, 6.4 |

In the last row a node makes about 20 reads a slice, so a jump costs it 0.45 ms more. Its first read opens 2,160 segments, once.

`catalog_bench slices` times whole slices on six local nodes. These are medians in ms, of three runs in turns.

| | Scrubbing along x | y | z | Jumping along x | y | z |
|---|---|---|---|---|---|---|
| 60 GB | 11, 21, 24 | 15, 17, 18 | 17, 15, 17 | 16, 23, 27 | 13, 24, 19 | 13, 27, 17 |
| Three of 4 TB | 24, 31, 15 | 17, 16, 15 | 16, 14, 16 | 39, 35, 45 | 27, 28, 31 | 17, 16, 18 |

**The aim of 1.2 times is met for scrubbing along y and z, and missed for jumps along x and y**, at about 1.7 and 1.5. The other two are within the noise. Extents are numbered with x fastest, so a plane across x
needs one entry of each row and loads them all: some 350,000 entries for 750 reads. A profile of that is flat, with sorting the largest part at 7%. Scrubbing on then loads nothing.
A node with a cache of 256 MB peaked at 681 MB, during an audit that still listed whole versions.

Windows of a quarter the size made those jumps 15% cheaper and scrubbing along y 20 to 80% dearer, so we kept the size. The radix sort was not timed by itself.

## With voxels in view

`catalog_bench cube NAME SIDE N` plants noise on a few planes of 1,024², among full indexes, and `planes` jumps to each once. These are medians in ms, by turns, on six nodes with TLS, eight disks each and ten reserved cores.

| Jumping along | x | y | z | A node's peak with a cache of 256 MB; after a first audit |
|---|---|---|---|---|
| 60 GB | 11.7, 13.0, 11.3 | 9.1, 11.4, 8.6 | 8.0, 10.3, 9.2 | 309 MB |
| Three of 4 TB | 18.9, 19.6, 17.0 | 14.6, 13.6, 13.3 | 10.5, 9.8, 9.5 | 351; 668 MB |
| One of 16 TB | 19.6, 20.9, 19.3 | 17.0, 12.7, 15.9 | 8.9, 9.1, 9.8 | 354; 611 MB |

**The aim of 1.2 times is missed along x and y, at about 1.5.** An earlier run had 2.2. We had guessed that voxels would hide the difference, and they do not. Each layer of extents needs a page from each disk,
so by our count a node makes about 270 reads of indexes for 190 of extents. Only an index that is sorted by cube would end that. Sorting a window in one wide pass (681a0f84) changed nothing: 16.3 to 16.8 µs a read, against 16.1 to 17.6.

After a restart, jumps along x and y in the 16 TB scan took 34 to 47 ms, and the worst in the three took 44 to 60. A jump opens dozens of segments, and a process with threads stalls whenever the kernel doubles its table of descriptors.
The program now sizes that table before it starts a thread, which gave the figures above, and a worst of 32 ms.

The first audit of 16 TB took about 20 s. `status` waits only 600 ms for such a count, and assesses nothing that its end would void, so it took 0.18 to 0.85 s meanwhile. The nodes count as unaudited until then.

## Placement

A client dealt all of a scan's cubes when it opened it: 180,000 for 16 TB. They are now dealt 16 at a time, when first asked about. The list of a version's nodes stops as soon as it has them all.
A whole `slice` command on such a scan took 0.26, 0.28 and 0.40 s before, and 0.09, 0.37 and 0.24 s after, on a machine too busy to say more.

## 20,000³ on six nodes

A planted scan of 16 TB has 308 million extents, and 103 million copies on each of six nodes. Once audited it was whole, and its slices took 20 to 52 ms. Getting there went badly.

- The audit listed a node's whole share for each of its pages, and every node peaked at 3 GB or more. It now takes 4 million extents at a time, and three nodes with caches of 256 MB peaked at 830 MB.
- The audit outlasted the controller's patience and was asked for again while it ran. Each node spent 85 CPU-seconds or more, and three calls of `status` in the first minute did not end in 15 s. That was mended later, as above.
- The other three nodes peaked at 6 to 9 GB. From the code, `status` took the unaudited nodes for absent and listed their shares. It now estimates any absent share of over 50 million extents. We have not run that again.

## Blank regions

A blank extent stays a record of 17 bytes with a checksum, 0.03% of a full one. Leaving it out would make a lost extent look blank. It takes index memory only while it is in view.

## Mistakes

- The first version took a read's disk from the finished read. One that is given up as hung comes back without it, so a hung disk made disk 0 fail. The test of hung disks caught that.
- A trim trusts a segment whose index is not in doubt. A page could fail for the trim, and another thread could clear the doubt before the trim looked, which would have freed the page's extents.
  We saw that in review, and an index now carries its own mark of being incomplete.

## Open

A dense scan of several TB on real disks, where each index read is a seek. The scrub still loads one segment's whole index. [Trims](huge-audits.md) and [repairs](repair-in-parts.md) were bounded later.

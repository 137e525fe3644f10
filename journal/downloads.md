# Downloading a scan through a gateway

## The problem

`/export` was about half as fast as `microtome export` ([the earlier times](millimetres-and-files.md)). It read one part of at most 2²⁶ voxels on one thread, sent it, and only then read the next.
So the disks and the link took turns. Worse, a part of a wide scan had fewer than an extent's 31 planes, so each extent was fetched several times. It also did not check the scan's checksum, as the command does.

## The options

A file is in plane order, so fetching each extent once needs 31 planes in memory: 558 MB for 3000² voxels of 16 bits.

| Option | Verdict |
|---|---|
| Spool to the gateway's disk | A gateway stores no patient's data |
| Size each slab by the reader's speed | Not built. At 100 MB/s it gives three planes, and ten fetches of every extent |
| A fixed, larger slab | Not built. Three downloads would fill the budget, and slices would then cut them off |
| Half of the spare memory | Chosen. Memory is spare while less than half of the budget is used, so downloads thin each other's slabs, and leave the rest to slices |

A slab is cut into bands of rows that meet at extents' edges. The heavy lanes fetch them side by side, and the socket takes each plane of each band from where it lies, with no copy.

## Times

`benchmarks/gateway/routes.py`, in ms, as medians of five alternating turns on three local nodes with six disks. It had 16 cores of a machine that other work kept at a load of 35 and then 90, so compare only within a row.

| Scan | Disks | Before | Now | The command |
|---|---|---|---|---|
| 64³ | Memory | 11 | 14 | 50 |
| 512² × 150 | Memory | 52 | 38 | 128 |
| 512² × 1500 | Memory | 408 | 260 | 794 |
| 2520² × 62 | Memory | 737 | 553 | 907 |
| 512² × 150 | 100 MB/s | 147 | 109 | 228 |
| 512² × 1500 | 100 MB/s | 1,455 | 1,021 | 1,346 |
| 2520² × 62 | 100 MB/s | 3,814 | 1,175 | 1,121 |

The command also starts a process and writes its file, while the download's bytes are dropped. The rows of 512² show what reading ahead and side by side gains alone, 1.4 to 1.6 times,
since their slabs were whole before. The last row gains a further 2.3 times from fetching each extent once. "Now" includes the checksum.

A scan too wide for the memory still fetches extents repeatedly. With the default `--memory-mb` that begins at about 3100² voxels of 16 bits, by calculation.

# Placing cubes of extents

Hashing each extent made a slice ask every node of a side, and gave each node up to 239 partners. The first costs CPU for each request. The second means that almost any two disks
share some extent. [The rule](../docs/catalog-format.md#layouts) that replaces it has these reasons.

| Part | Reason |
|---|---|
| A cube's first copy on one node | A slice asks fewer nodes, for more tiles each |
| Its second copy in six stripes | A crowd, or a dead node's readers, spread over several nodes |
| Cubes dealt in turn, not hashed | A scan has few cubes, and hashing would give some nodes several and others none |
| Founders kept in the layout | A deal in turn would shift whenever a node came or went. Later changes are drawn by rendezvous hashing, so they move about one share |
| Nodes that are down count as founders | Otherwise each outage would leave scans with a layout of their own for ever |
| Cells of about 15 | They limit the pairs of disks that can lose data, and still give a repair 14 sources |
| Cells chosen by id, not by rack | They then stay the same for all versions. Cells that followed the membership would add up to many partners |
| Dealt again when more than half of the founders have gone | At exactly half, switching off one of two racks would move everything twice |

## A wrong first rule for cells

The first rule put node `n` in cell `(n + n / 16) % 16`, so the ids of a cell were 15 apart. It was tried only with ids given rack by rack. `cubes_balance` gave these figures for the fullest
node over the mean, with 6,000 scans on 240 nodes:

| Racks | First rule | Lopsided cells spill | And ids 17 apart |
|---|---|---|---|
| None | 1.02 | 1.02 | 1.01 |
| 12, rack by rack | 1.04 | 1.04 | 1.03 |
| 12, in turn | 1.12 | 1.12 | 1.05 |
| 3, in turn | **7.56** | 1.49 | 1.09 |
| 4, at random | 1.37 | 1.37 | 1.25 |
| 2, at random | 1.51 | 1.27 | 1.30 |

With three racks in turn, one cell had 14 nodes in one rack, and its last node took all of their second copies. Spilling bounds that for any numbering, but the cell's nodes then
have partners everywhere: 139 on average in that case. So it starts only when one rack has over 60% of a cell. The random rows are one draw each, and miss the aim of 1.15.

## The odds of loss

With 1,920 disks and 240 nodes, 38.4 disks and 12 nodes die in a year.

| Cause | Calculation |
|---|---|
| A disk, then a partner | 38.4 × (14 × 0.02 + 14 × 0.05) × T. T is 2 s to notice, 17 s for 2,200 scans at 130 a second, and 61 GB at 578 MB/s: 125 s |
| A node, then a partner | 12 × (112 × 0.02 + 14 × 0.05) × T. T is 30 s, 45 s for 2,200 scans at 49 a second, and 35 GB on each of 14 nodes at 578 MB/s: 135 s |
| An unreadable sector | (38.4 × 61 GB + 12 × 488 GB) × 8 × 10⁻¹⁷ |

They come to 0.015%, 0.015% and 0.066%. The sectors dominate, and no placement changes them: only reading less, as compression does, or a third copy. The rates were measured on one machine with no viewers.
Beside viewers, repair now [gives way](repair-beside-viewers.md), and a busy node of four cores copies 40 MB/s. T is then 1,544 s for a disk and 950 s for a node,
and the first two rows come to 0.18% and 0.11%. The guarantees gave 0.09% for peak load until 0.8.0, from before that rule.
Four versions are filled at once, which overlaps one's fetching with another's writing, and by the same sum refills 50 GB in 106 s.

## On 256 nodes

`quarter --seed 9311` at 0867ec7, on 119 machines, in turns with the skeleton. Each row is one run, without its warm-up. No slice was wrong, and no machine was starved.

| Run | Median, p99 and p99.9 in ms | CPU ms a slice |
|---|---|---|
| With ingests | 23, 54, 83 | 49.4 |
| With ingests | 23, 55, 82 | 48.3 |
| Without | 23, 52, 82 | 48.2 |
| Without | 22, 52, 79 | 49.1 |
| The skeleton, with cubes | 22, 50, 75 | 47.7 |
| The skeleton, with cubes | 21, 48, 59 | 46.9 |

A slice asked 70 nodes. The first second, with cold caches, had a p99 of 676 ms. The aim was 0.9 of the skeleton's CPU, and this is about 1.03.
The results of the third turns, the crowd and the faults were lost with the machines.

### In turns with the release

`quarter --seed 9733`, at the commit that became 92db890. The three designs took turns on the same 119 machines. Waits are the median, p99 and p99.9 in ms, without starved clients; with them no p99 changes by more than 3 ms. No slice was wrong.

| Design | Three runs | CPU ms a slice | Nodes asked |
|---|---|---|---|
| 6b7107a, with ingests | 56, 964, 1,328; 42, 213, 619; 40, 222, 693 | 79.3, 72.9, 72.5 | Not recorded |
| Cubes, with ingests | 26, 68, 117; 24, 57, 103; 25, 62, 108 | 52.4, 51.2, 51.1 | 72 |
| Cubes, without | 24, 59, 106; 25, 60, 116; 25, 60, 106 | 50.3, 50.4, 50.8 | 72 |
| The skeleton, `cubes:12:4` | 24, 53, 67; 24, 50, 64; 24, 53, 72 | 48.8, 49.1, 50.0 | 65 |

From a cold start, the p99 of each second was under 200 ms after at most one second. The release took 7 to 9.

| One run each | p99 | Nodes asked |
|---|---|---|
| The 5 s after 80 viewers go to one scan, scattered | 140 | 77 |
| To one plane | 142 | 108 |
| To one 512 × 512 × 400 CT | 23 for them, 48 for the rest | 43 |
| Jumps in the ordinary runs | 67 to 114 | |
| Jumps in the two crowds, who jump together | **266 and 210** | |
| After a slow disk, a freeze, a kill and a cold return | 67, 65, 80 and 71 | 72 |
| Little shared, 400 MB/s disks, 131 reads a slice | 69; 89 with one starved client | 69 |
| 160 viewers | 121; 193 with three starved clients | 84 |
| 214 viewers | **13,812** | 118 |

The machines' disks filled before each viewer had a scan of its own, so in the row with little shared, 34 pairs of viewers shared one. The last three rows ran on those nearly full disks, and the last one just after we had killed a bulk load.
It was behind from its first second and never caught up; the skeleton's published figure for twice the load is 397 ms.

64 ingests of 0.3 GB at once took at most 4.4 s each, and 29 took 3.5 s, at 0867ec7.

**CPU stays at 1.03 times the skeleton's.** Of a node's time, the cut's kernels are about 60%, the operating system's network code 18%, and the cipher 3%. About 3% is upkeep that the skeleton lacks, such as scrubbing.
No cost outside the kernels is large enough to give the tenth that we wanted, and [the kernels](kernel-overheads.md) have been searched.

**A new client's first slice** took 0.7 to 1.0 s as a command. Three quarters of its CPU went to key exchanges, at 3 ms each under this host's policy of P-384, with all 256 nodes. Letting a job's own handshakes go first (f3e6432) did not help that figure: it was still 0.9 to 1.0 s on an idle cluster. We guess that the job outlasts 300 ms and then probes its second holders too.
On 16 nodes the command takes 0.09 to 0.22 s.

At b7c034a, with the later features, `quarter --seed 9977` gave 25, 58, 101 and 24, 55, 107, at 50.1 ms of CPU a slice with ingests. A third turn was started too late to run.

### What cubes cost when the caches are too small

[On one machine](runs/final-timings.md), `archive` with 20 viewers collapses where the release did not: 2,023 reads a slice against 557. `--no-shift` ends the collapse, at 724 reads. Our guess is that cubes give some nodes more than their caches
hold, that those nodes then lag, and that steering caches their cubes a second time on nodes that have no room either. The rule takes a lag that is relative to the others as proof that moving helps, which is false when every move costs a read and an eviction.
The larger cause was [what the cache evicted](cache-replacement.md).

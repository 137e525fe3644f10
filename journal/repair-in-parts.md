# Repairing a huge scan in parts

## The problem

A job listed every extent that lacked a copy or moved, several times in each turn. We knew that this took gigabytes where a node holds terabytes of one scan. Measuring it showed worse:
a turn lasts 60 s, its clock began before the listing, and so **almost nothing was ever copied**.

## The design

The controller looks at 2 million extents at a time, a *part*, which is 130 GB of 16-bit voxels. A `Census` adds up what the decisions need: the extents that each node must take, who gains,
which disks are empty, and what a switch would weaken. A smaller scan has one part, and makes the same calls as before.

- Each part's sums outlast the turn, so the next surveys only the parts that it copies. They are dropped when the layout, the nodes that are up or a loss stamp changes.
- Nothing that frees a copy rests on them. Every part is surveyed afresh before the switch, and for what a running trim is told.
- Parts take turns, so one whose source fails slowly holds up no other.
- A turn's clock starts at its first copy.
- A trim keeps only the spares of extents that a holder lacks. It stops listing at a million of those, past which it would not run anyway.

| Option | Why not, or why |
|---|---|
| Bitmaps for lists | 38 MB a node at 16 TB, but every turn would still visit every extent, which was the worse fault |
| Choosing the target from one part, scaled up | A full node that lacks an extent in one part would make the target change from turn to turn |
| A layout for each part | Clients could use repaired parts sooner, but it changes the stored format |
| **Exact sums, kept for each part** | Chosen, and the only one built |

## Results

A **planted** scan of 11,000³ (2.7 TB, with true indexes and no voxels) lay on four local nodes with TLS, and one was killed, with about 26 million copies. They shared three cores of a machine at a load of 90 to 160.
Each row is one run of 120 s. The old code ran second, on what the new had left.

| | Controller's peak, MB | Its CPU, s | Growth of the disks, at about 16 bytes a copy |
|---|---|---|---|
| Before | 1,370 | 114 | 1 MB. It passed over a healthy node whose list came late |
| After | 193, of which 166 before the kill | 56, with its own copying. The other nodes used 43 and 45 | 41 MB |

Neither was run to its end, and 16 TB was not run. A planted 4,000³, which has two parts, got its 1.2 million copies back within 101 s of the kill, of which 20 were the wait.

The simulator's seeded schedules also run with parts of seven extents. Once we ran all 351 tests of the control plane so. Two failed on counts of calls and on speed, as such tiny parts must.
One found a fault, since mended: the last survey did not ask the nodes that an earlier turn had given spares, so a spare was made twice.

## Open

- A node of release 0.5 ignores a part's end, so surveys of a huge scan are slow until all nodes are upgraded.
- A disk on which flaws keep turning up costs a whole census in each turn.

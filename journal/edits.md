# Edits of voxels, and drafts that are written box by box

## The problem

Changing 1,000 voxels of a label scan read and wrote all of it. Workers could share an ingest only if each could read the whole source, and nothing could be stored through a gateway.

## An edit is an ingest of some extents

It has its own id and layout, and the usual numbers for its extents. Its record lists those extents and names a parent, which has all the others. `Placement` keeps to that list, so
the uploader, the store, audits, moves and trims needed no new rule. An ancestor stays among the name's deleted versions for as long as any kept version stands on it.

A reader gets the ancestors with its open, works out the one id that has each extent, and sends one ask for each node and id. Nodes know nothing of edits, and the base stays in their caches.
No other id is ever tried, so damage cannot bring back older voxels.

Only this design was built. The others were turned down by reading the code.

| Option | Why not |
|---|---|
| Each node copies the unchanged extents to the new id | It writes the whole scan for each edit |
| Hard links between segments | Freeing in one version punches holes in the other |
| Keep the id, and give new extents new numbers | A catalog that goes back could give one number twice. An edit could not do without a dead holder, and would race with every move |
| One patch, which each edit writes again | The 1,000th edit would copy the other 999 |
| Place a patch by its base's id | It saves some asks, but a layout's `hand_over` names disks by the id that the store uses |

**Merging.** An edit takes over an earlier patch once those above it have three times its extents, as a counter in base four carries. So 1,000 equal edits leave at most 15 ancestors, and each extent
is copied about five times. The price is that every 4ⁿth edit copies 4ⁿ edits. A version has at most 32 ancestors and 32,768 runs of extents. Beyond that the narrowest gaps are filled from the base.

**Levels.** Every pair of voxels lies within one extent, because extents overlap. So each changed extent is halved by itself and laid over the next level, and nothing is read back.

**Checksums.** The CRC and the hash are both sums over parts. The old parts are taken out and the new ones put in, so the digest is that of a fresh ingest.

**Undo.** Versions that edits replace have a limit of their own, ten, and push no replaced or removed version out.

**Two histories.** Two names must never store one id, since each would move and trim it. So a rename takes the whole family, and a rival edit cannot become `NAME~ID`. It stays as a deleted version that never expires.

## Drafts

Extents overlap and workers' boxes do not, so two workers may need the same extent. They therefore store their boxes as they are, under a pending ingest that never commits. The committer reads them back, as the
boxes of an edit or as the source of an ordinary ingest. A gateway does the same for each request, and keeps nothing. The price is that shared and uploaded voxels are written twice, and pass through one committer.

Each saved box also stamps the name's commit record. Otherwise a catalog from a backup could forget a box, and the commit would silently have zeros there. A commit first closes the draft, so a late box is refused.

## What the simulator found

| Finding | Fix |
|---|---|
| In 5 of the first 8 schedules the cluster did not heal in 120 s. The moves of a name's 15 versions all rewrite one row, and only one a second won | A job's write starts again from the fresh row, as long as its own version's layout is unchanged |
| Seed 113: after a rename there and back, the ancestors were still listed as departed, and were never freed | Every version that arrives leaves that list |
| Seed 100 of the mistakes: the controller expired an ancestor again every second, since its mirror kept the version's first kind | The mirror takes the kind afresh |
| Seed 107 of the mistakes: one change ended 34 ids, and a commit record lists 32 | A change ends at most 32, and the controller does the rest |

## Figures

`benchmarks/edits.py` paints random 64³ boxes into 10.4 GB of `uint32` labels. Six nodes with TLS and the client shared ten cores and one disk, while builds kept the machine at a load of 50 to 70.

| Measure | Result | Target |
|---|---|---|
| 270 edits, seconds each | Median 0.23, p99 0.48, worst 1.16. Three took over 0.5 | Under 0.5 |
| The same, MB that the nodes and etcd wrote | Median 4.2, mean 5.2, worst 97. Four wrote over 20 | Under 20 |
| Oblique slices of 1024² after 1,000 edits, by turns with a fresh ingest, disks in memory | Medians of 18.6 and 18.3 ms, against 19.8 and 18.7 | Within 5% |

Four large edits are what the merges at the 64th, 128th, 192nd and 256th should give. Merging in the background would hide their time, but not their bytes. Other ratios than three were not tried.

# One design of storage for repair, huge scans, edits and frames

## The wall

We place by cubes, but stored, indexed, audited and moved by whole versions. Four pieces of work met that wall.

| Work | What it met |
|---|---|
| Repair | A full node left a layout whole, and a segment that gave up one extent was written again. Moves wrote 6.7 to 12 times what had to move |
| Huge scans | One writer for each node and version, one index for each version, and audits that pass over every extent |
| Edits | A version's id decides its placement and its checksums, so two versions can share nothing |
| Frames | One grid of extents for each version |

## The design

**The unit of work is a set of extents, and no longer a version.** What a node stores stays a map from a version's id and an extent's number to an immutable,
checksummed blob. Three rules hold for everything below.

1. An id and an extent's number name one sequence of bytes for ever. So any number of writers, retries and duplicates are safe, and a read may take any good copy.
2. An absent extent is always missing, never blank. A blank one is a record of 17 bytes.
3. A commit record alone says where every extent is. A rebuild needs nothing else.

| Part | Design | Stored format |
|---|---|---|
| Moves | A layout gains a list of *steps*: nodes leave, nodes join, a node hands over one disk's extents, or the number of copies changes. Each step moves only the copies that it names, and lists the nodes that had no room then | Layout format 4 |
| A third copy | One such step. The first two holders stay where they are | The same |
| Small entries | Lists of nodes are spelt as runs (`0-17,19-239`), and racks as one character a node | The same |
| Freeing | The freed ranges of a segment are appended to its file and synced, and then holes are punched. Nothing that stays is copied | A list after the segment's end |
| Indexes | A segment's index is read in pages. A table of the pages' extents follows the footer of a large segment, and is derived where it is absent or damaged | An optional table after the footer |
| Audits and plans | They visit a node's share, the extents that lack a copy and those that move, and never all | None |
| Drafts and shares | Several writers of one version on a node, each sealed often. A draft is its pending row, with one more row for its progress. The commit confirms every copy afresh, so repair need not know drafts | Optional fields of `pending/ID`, and `draft/HASH/KEY` |
| 20,000³ voxels | 308 million extents. Numbers stay 32 bits, and the limit rises to 2²⁹ | None |
| Frames | The shape gains counts of time points and channels. Frame `f` has the extents from `f` times one frame's count, and its cubes follow those of the frame before. Frame 0 is placed as a 3-D scan is | Optional fields of a record |
| Edits | An edit stores some extents under an id of its own, and has the rest from its ancestors. See [edits](edits.md) | Optional fields of a record |

Frames and edits are designed here only so that nothing above stands in their way. A patch that has grown large makes each edit dear. Two or three tiers of patches, merged as in a log-structured tree, would bound that, and need the same record with a longer list.

Releases before 0.5.0 already refuse its labels and its catalog, so none of them can meet these formats.

## What we turned down

| Option | Why not |
|---|---|
| A segment for each cube and stripe, so that a move unlinks files | A 60 GB scan would be 39,000 files instead of 1,900, and old scans would gain nothing |
| Rewriting a segment only once half of it is surplus | At 90% full the space is needed at once |
| Taking the holes themselves for the list of what was freed | Records under 4 KiB leave no hole, a copy of the file may fill them in, and a compressing file system makes holes of zeros |
| A file beside the segment for that list | It can be parted from its segment by a restore, and the segment would then claim copies that are zeros |
| A table of holders for each cube in the record | 180,000 cubes at 16 TB, in every commit record |
| Weights in the layout, as in CRUSH | Lowering a full node's weight moves data that it already has |
| Layouts shared by reference | It breaks rule 3, and needs its own freeing. The packed spelling gives 240 nodes in 30 to 400 bytes |
| Leaving blank extents out | It breaks rule 2, to save 0.03% |
| Hard links between versions' segments | Freeing in one version would punch holes in the other |

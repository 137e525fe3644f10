# Blobs of thin scans: a design

**Nothing here is built or measured.** It needs a format level, since older nodes could not read the blobs.

A blob of format 1 records only its depth. Its rows and columns are padded to 32, and padding costs half a byte for each 8 words, and more where it shares a group with a real voxel.
So one plane that is thin in x is stored at 10.5 times its bytes with both copies, one thin in y at 4.2, and one thin in z at 1.4. The aim is 1.5 on any axis.
Every scan's far faces pay too: a side of 512 ends with an extent 16 wide.

| Option | Verdict |
|---|---|
| Choose the thin axis as z for the whole scan, at ingest | Slices' bytes depend on the order of the blends, so every reader would have to turn it back. It does nothing for a scan that is thin on two axes |
| Run-length code the widths of groups | Thin in y becomes cheap. Thin in x still has one voxel in each group of 8, and pays for all 8 |
| Code the true width × height × depth words | The row above is then `width` words back, so `above` is no longer one vector, and its decoder has a short chain of dependent loads |
| **The true sizes, with the axes in order of size** | Below |

Format 2 has three more bytes in its header: the width, the height, and an order of the axes. The encoder puts the longest axis first, and keeps x, y, z in a tie.
It then codes rows of 32 words along that axis, padded as now, but only as many rows and sheets as the extent has. A plane of any orientation becomes 32 rows of 32 words, which is what a plane that is thin in z is today.
So all three should cost 1.41. A rod becomes one row. The predictors and the word code stay as they are.

The decoder reads those rows into scratch memory, scatters them into the padded cube, and packs that as now. That costs a pass over the true voxels. It can be avoided where x stays first.
An extent whose width and height are 32 is still written in format 1, so ordinary extents keep their bytes and their speed.

Where blobs travel, the format must be known at both ends:

- Ingest clients write format 2 only if the cluster's level allows it.
- A deep zoom's tile is a blob, which the node makes from the packed extent. It can stay in format 1, so browsers need nothing new.
- Exports and backups receive stored blobs. A node must recode them for a client of an older revision, and a backup that holds them needs a newer label.

Noisy 8-bit voxels are stored at 2.5 times their bytes, of which 2 is the copies. We have not found where the rest goes. The word code adds 6% to random bytes, and the overlap of extents 10%.

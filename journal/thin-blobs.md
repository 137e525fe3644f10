# Blobs of thin scans

## The problem

A blob of format 1 records only its depth. Its rows and columns are padded to 32, and padding costs half a byte for each 8 words, and more where it shares a group with a real voxel.
So one plane that is thin in x was stored at 10.5 times its bytes with both copies, one thin in y at 4.2, and one thin in z at 1.4. The aim was 1.5 on any axis.

## The options

| Option | Verdict |
|---|---|
| Choose the thin axis as z for the whole scan, at ingest | Slices' bytes depend on the order of the blends, so every reader would have to turn it back. It does nothing for a scan that is thin on two axes |
| Run-length code the widths of groups | Thin in y becomes cheap. Thin in x still has one voxel in each group of 8, and pays for all 8 |
| Code the true width × height × depth words | The row above is then `width` words back, so `above` is no longer one vector, and its decoder has a short chain of dependent loads |
| **The true sizes, with the axes in order of size** | Built, as format 2 |

Only the last was built. A plane of any orientation becomes 32 rows of 32 words, so the predictors and the word code stay as they are. The order of the axes follows
from the sizes, and needs no byte. The decoder scatters the rows into the padded cube, and so gives the kernels the same words as format 1 does. A test holds it to that.

| A phantom plane of 5,000² | Thin in x | In y | In z |
|---|---|---|---|
| Stored over raw bytes in 0.7.2, with both copies | 10.52 | 4.21 | 1.41 |
| Now | 1.41 | 1.41 | 1.41 |

Format 2 is used where an extent's width times its height is under 512. That takes in the narrow far faces of ordinary scans, and leaves out the face of 16 that a side of 512 has.
We chose that bound without timing the decoder: scattering is a scalar loop, and a wider extent loses at most a group of 8 in each row.

## Noisy bytes

Noisy 8-bit voxels were stored at 2.5 times their bytes, and we had not known why. No byte is unexplained: 2 copies × 1.10 for the overlap × up to 1.14 for the levels × 1.06 for the word code is up to 2.66.
The levels are averages, so they code better. Only the last factor is waste. Format 3 stores the voxels as they are where the code would be longer, so no blob exceeds its voxels by over 5 bytes.
Random bytes of 400³ went from 2.65 times their size to 2.49. The rest is the price of the copies, the levels and cutting from one extent.

## Old readers

The design had nodes recode these blobs for clients of 0.7.2. That was not needed. A version with [whole cubes](whole-cubes.md) is written only at format level 2, and no earlier client can open it, so only such versions get the new blobs.
Backups hold voxels, and a node makes a tile's or a loan's blob anew in format 1. The price is that a new version of a name that has striped cubes is still padded.

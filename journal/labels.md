# Labels with names, and ids of 64 bits

Segmentations from electron microscopy number their objects with 64 bits, often near 2⁶⁰, and we told their owners to renumber them. A few
such ids were worse off: if `float32` held them all, they were stored as floats, which statistics refuse as labels. Atlases lost their names.

## How to store 64 bits

The options that were turned down were judged by reading, and were not built.

| Option | For | Against |
|---|---|---|
| **A voxel type, `uint64`** | Blobs, tiles and pieces already handle a voxel as channels of 16-bit words, and nearest sampling takes each channel alone. So it is a fourth channel. Exports, links and backups move voxels without reading them. An earlier release refuses a type that it does not know | Twice the cache and client memory of `uint32`. The largest blob and packed extent double |
| `uint32` indices, and a table of ids | No kernel changes | A volume has millions of ids, so the table would be a new kind of stored object to copy, repair and back up. Shares and resumed ingests would have to agree on the numbering. Every way out must map the indices, and one that forgot would give plausible, wrong ids |
| Two channels of `uint32`, low and high | Nothing new is stored | Each half would elect its own commonest value for a level, and together they could make an id that the scan lacks |

`uint64` is only for ids. It has no blending, slab, scaling or sum, so no arithmetic kernel needed a 64-bit form.

We had searched for the constant 3, and missed a list of three channels in the painter for processors without AVX-512 VBMI. All system tests
passed on our machine. The test of pieces on every instruction set crashed.

## What it costs

The same 2,766 labels in 500 × 500 × 190 voxels, from Python, on three nodes that shared three cores of a busy machine. Three runs of each, by turns.

| | `uint32` | `uint64` |
|---|---|---|
| Ingest | 0.20 to 0.70 s | 0.72 to 0.75 s |
| An oblique 1024² slice, median of 40 | 3.0 to 3.7 ms | 4.8 to 6.4 ms |
| Statistics of every label | 0.25 to 0.32 s | 0.35 to 0.44 s |

## Where a double would have rounded an id

| Place | Now |
|---|---|
| A node's summary of an extent, whose least and greatest value say that it has one label | Ids that differ by 1 would have merged. For `uint64` the client looks at the blobs. One of a single id is 11 bytes, and a mixed one is fetched twice |
| Narrowing a file's integers | Integers convert without a double |
| A Zarr's fill value. Label arrays often have 2⁶⁴ − 1 | It is a `long double` |
| A slice's `fill` | It is refused from 2⁵³ |
| JSON, in JavaScript | Ids are keys, and so text |
| The viewer | A pixel is two elements of a `Uint32Array`, as one of `rgb8` is three bytes. So cropping and patching did not change, and a `BigInt` is made only where the id changes along a row |

`LabelId` is `__int128`, since labels of `int16` may be negative. With `int64` as before, ids from 2⁶³ would have read as negative.

A file whose ids fit 32 bits is still narrowed. That takes a pass over it, but keeps its digest and lets earlier releases read it.

## Names and colours

This was written beside 0.6.0 and left out of 0.7. The table is part of the description, so versions, undo, renames and backups needed nothing new. The port changed these:

| Before | Now | Why |
|---|---|---|
| Keyed by stored value | By real value | Statistics, tables and NRRD exports all speak of real values |
| 48 KiB, within the description's 64 | 64 KiB of its own, and `set` keeps only the labels that occur | FreeSurfer's table lists every label of all its atlases. On each of 1,000 masks, a table of 100 KiB would be 100 MB in the catalog |
| A listing's page had 1,000 scans, whatever their size | It also ends after 4 MiB | 1,000 masks with 8 KiB of names each would pass the 8 MiB of a message |
| The client compared the reply with the table that it had sent | The edit's ticket states the format level | An earlier node had by then made the edit's other changes |
| Any replacement inherited the table | Only an array does | Another file may use the ids for other things |

A table with a colour for each of a million nuclei does not fit, and is left out with a doubt.

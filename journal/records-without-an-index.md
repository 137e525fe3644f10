# Records without an index

## The problem

A record is a checksum and a blob. Its length and its extent are only in the segment's index, so an unreadable sector there cost every extent of the segment.

## The options

| Option | Why not, or why |
|---|---|
| A second index in each segment | Earlier releases take any bytes after the footer for a damaged list of freed records. It needs a new format, and helps no segment that is already stored |
| A second index in a file of its own | It doubles the files and the syncs of each ingest, and helps no stored segment either |
| Find the records by their bytes | Chosen. It needs no new format, and costs nothing until a sector fails |

## How it works

The index is read again, a block at a time. Entries before the bad block place their records from the file's start, and those after it from the records' end. That leaves at most about 512 records for each bad block.
For those, the blob's width codes give its length. The checksum covers the version, the extent and the blob, and a CRC is linear, so running it backwards gives the extent. After a hole, rot or another bad sector, every offset is tried until two records in a row agree.

The result is kept with the segment, and a call searches at most 64 MiB. Found records count as at risk, as those of a damaged index do: they are served, repair writes them again, and nothing is freed on their strength.

## What it gives up

Solving a checksum uses it up. A record that has also rotted silently gives a random number, and not a mismatch. So a number is believed only if it is within 16,384 of a neighbour's, or no higher than that.
By calculation, a rotten record under a lost index passes at most once in 50,000 times, where the plain checksum passes one in four billion. The first form then served it if the node was asked for that extent, and repair [copied it over the true one](bugs/rotten-record-served-as-another-extent.md).
Now it comes after the node's other copies of the extent, and two found records with one number are both ignored. So it can be served only for an extent of which the node has no other readable record, as when that record lay in the bad sector.
For each such extent the chance is one in four billion. A sector holds parts of two noisy extents, or about 450 blank ones.

A record whose neighbours' numbers are all further away is not found. That can happen in a segment with a few scattered extents of a large scan.

# What many small scans cost a node

Four nodes with one disk each in tmpfs held 12,000 scans of one extent, so 6,000 segments a disk. One run each, alone on a
32-core AMD EPYC guest, with `catalog_bench`.

| | c6fdf5a | 8fa3110 |
|---|---|---|
| A node's CPU, 12 to 22 s after its start | 0.6% | 0.6% |
| The same, at 32 to 37 s | 13.8% | 1.4% |
| Ingests a second | 45 | 126 |
| A node's CPU for each | 28 ms | 10 ms |

## Busy at rest

A node used 7% of a core at rest with 60,000 scans and 0.2% with 6,000. It looked like a cost of the catalog's size, but it
was the time of the reading: the larger restart took 35 s, and the scrub begins at 30 s. The scrub was paced by bytes, so it
opened about 500 tiny segments a second. Each now counts as 256 KiB, which also stands for a hard disk's seek.

## Listing at each write

A folder's change time tells the store to list it again, and the store's own writes move that time too.

| Option | Why not, or why |
|---|---|
| Take the new time as ours after each write | File times are coarse, so a deletion in the same tick would be missed for good |
| inotify | It does not see a disk that is swapped under its path, and its queue can overflow |
| Skip the listing on the write path, and keep it for status and audits | Chosen. A loss still shows in the next `status`, and within a second otherwise |

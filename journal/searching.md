# Attributes, and searching 60,000 scans

## Where attributes live

They are in `ScanInfo`, and so in the version's record and its markers, from which the catalog is rebuilt. They are not in `Volume`, which Zarr exports copy whole.
A table of their own in etcd would have needed its own markers.

## The search

A filter first read and parsed every entry. Reading all of 60,000 took 20 s on a machine at a load of 110.

| Option | Why not |
|---|---|
| Index keys in etcd | A dozen more writes in each commit and rebuild, and no help for `*flair*` |
| A copy on each node, refreshed by revision | etcd reads every value to filter by revision, and 240 nodes would each hold the copy |
| **The controller's mirror** | Chosen. It follows every change already, and can prove that it is current |

The mirror keeps each scan's attributes as one lower-case string, and a search runs through them all. It returns only keys. The node reads those entries from etcd, 128 to a
request, and checks them against the filter and the markers as in any listing. So the mirror can only cost time. An entry that is not marked is always a candidate. Without a
controller, the node reads every entry.

The cost that remains is in the results: each is parsed and written as JSON several times, about 0.3 ms at that load.

## On the rules of 0.4.1

The first version trusted the controller's answer, and so skipped the checksums of the entries and the check for names that the catalog has forgotten. The mirror now only replaces the walk over the keys, inside the one function that every listing uses.

Case was folded only in ASCII, so "übung" did not find "Übung". Names, values and conditions now go through utf8proc's NFKC case folding, which also equates "ß" with "ss" and the two codings of an accent. ASCII text skips the library, since a search folds every name.

`import` must not store a removed scan again. Asking whether its default *name* has a tombstone fails once the name template changes, and wrongly skips another series that would get the same name. So a marker keeps hashes of the `import_id` of its former versions, and the same search finds them.

**Timing it found a fault that no test did.** A wrapper round the catalog did not pass the batched read on, so each result cost a round through etcd's log. These are medians of 15 in ms, from `catalog_bench`, on three local nodes of a 32-core machine at a load of about 100.

| Search | 6,000 scans, before | After | 60,000, before | After |
|---|---|---|---|---|
| By study, 5 found | 45 | 33 | 106 | 94 |
| 100 found | 280 | 54 | 324 | 110 |
| 286 and 1,000 found | 780 | 111 | 3,178 | 383 |

A plain page of 1,000 takes 244 ms. The walk through the mirror takes about 1 µs a scan, so an index would save some 50 ms at 60,000. We built none then. [A million scans](a-million-scans.md) needed one.

# An audit trail that can be searched, and outlasts the cluster

Who saw a scan was spread over every node's rotating log, once for each node that served a tile, and went with a lost node. The aim was one event for each use, in bounded
space, kept in backups too, at no more than 2% of a slice's cost.

## Where it is kept

These options are those of a6e62e4a, which built the last. Its parts and its search are ported.

| Option | Why not, or why |
|---|---|
| In etcd | A year of 400 people is 20 million rows. They would dwarf the catalog, and their writes would queue with commits |
| Each node keeps its own events, with a neighbour as a mirror | A use is stored by every node of its stripe group. Every query needs every node, and a drain has to move logs |
| Only record opens, which one node sees | A client that keeps a scan open for a week would not appear |
| **The nodes of the catalog's members each keep all of it** | The cluster already spreads those over racks and replaces them. One of them sees all the repeats of a use, and a query reads one disk |

A part has one writer and only grows, so copies need no consensus: the longer wins. There is no index. A query decompresses every part and finds its lines with `memmem`.

## How events get there

| Option | Why not, or why |
|---|---|
| An outbox file beside the log (a6e62e4a) | A serving thread wrote it, under a lock that the sender held while it rewrote the file. It was not synced, so a power cut lost changes whose log lines were safe |
| A queue in memory | No disk on the serving thread, but a crash loses it, and it needs a bound of its own |
| **Read the log** | Chosen. No caller changed, and the trail has no code on a slice's path. A change's line is already synced before the change. The log holds 288 MB while keepers are away, and what a node logged under 0.7.2 |

So the trail needs no format level, and a rolling upgrade leaves no hole. The price is that the log's lines are now parsed. Each text in them is a JSON string, but a name that ends in `; token ` can still look like
the line's end, so the parser tries each place from the last. A line that a full disk cut short used to swallow the next, which could be a change's; the log now ends it first. A message can no longer hold a newline.

A file has no lasting name, and an inode does not survive a copied folder. So the reader knows its file by its first line, and its place by the line before it. If a power cut has taken that line, it reads the file again, and repeats are dropped.

## Space

a6e62e4a took up to 2 GiB on each voter whatever the disk had, beside etcd and the log, which refuse changes when they cannot write. A fixed reserve would leave small machines with no trail.
So the budget is a sixteenth of the room that other files leave, and the trail shrinks as they grow. There is no limit by age, so no wrong clock deletes anything.

## Backups

Nightly backups run with a read token, which must not see who viewed what. Requiring an admin's would have left the trail out of the backups that sites really make. So a keeper hands out parts encrypted, and an admin's
backup saves the key once, as it does that of pseudonyms. A failure only warns, so that no backup that passed before fails now.

## Measured

One machine under a load of 70 to 200 from other work, on three cores. The comparison is the same program with the trail's two threads not started.

| | Without | With |
|---|---|---|
| CPU for a slice, ms: `small`, seed 8317, 4 viewers, 12 s, by turns | 10.3, 10.0, 9.8 | 9.9, 9.0, 9.3 |
| The typical slice in those runs, ms | 1.9, 2.1, 2.0 | 1.9, 2.0, 2.7 |
| The slowest 1%, ms | 8.1, 9.1, 7.1 | 7.0, 8.5, 7.8 |
| An idle node's CPU, ms in a second, side by side | 2.1, 4.7, 4.8 | 2.0, 5.3, 5.5 |

The runs differ by more than 2%, so they show no cost and cannot prove that bound. The direct figures are smaller: at most 0.7 ms a second on each node, and 12 µs on all nodes together for each event.
The latter is from 250,000 made-up lines added to one log. They took 5.2 MB on a keeper. One user's 625 events came in 0.1 s, and the newest 100,000 in 3.5 s as JSON.
For a year's 20.8 million events a6e62e4a measured 421 MB and 1.4 to 4.1 s with the same parts and search. That was not repeated.

With the disk filled to leave 40 MB, the keepers' copies shrank to 2.3 to 3.3 MB within 17 s. Both programs still made tokens and changed settings, and both refused an ingest.

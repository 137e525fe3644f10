# An audit trail that can be searched

Who saw a scan was spread over every node's rotating log, once for each node that served a tile, and went with a lost node. The aim was one event for each use, kept for
a year in bounded space, and an answer over a year of 400 people within 5 s.

That year was taken as 100 scans for each person and working day, each opened and viewed: 20.8 million events, or 2.4 GB of text.

## Where it is kept

Only the last option was built.

| Option | Why not, or why |
|---|---|
| In etcd | Twenty million rows would dwarf the catalog, and their writes would queue with commits |
| Each node keeps its own events, with a neighbour as a mirror | A use is stored by every node of its stripe group. Every query needs every node, and a drain has to move logs |
| Only record opens, which one node sees | A client that keeps a scan open for a week, or replays a record, would not appear |
| **The nodes of the catalog's members each keep all of it** | The cluster already spreads those over racks and replaces them. One of them sees all the repeats of a use, and a query reads one disk |

A file has one writer and only grows, so copies need no consensus: the longer wins. There is no index. A query decompresses every file and finds its lines with `memmem`.

A node adds an event to an outbox, where it already wrote a line to its log. That is one more unsynced `write` for each use, and nothing for each slice.
A change does not wait for its event to be replicated, which would add two syncs to each commit. So a node that loses power or its folder can lose about a second of events.
Marks in the trail make that show in every answer that covers the day.

## Measured

`benchmarks/audit_year.py` with seed 8841; four nodes with TLS on ten cores. Each time is of the whole command with `--json`, in three runs. The first and third rows' counts match `awk`'s over the files.

| Query | Events | Seconds |
|---|---|---|
| One person | 51,966 | 2.7 to 3.0 |
| Another | 51,732 | 2.7 to 3.2 |
| One scan | 28 | 1.4 to 1.6 |
| Everything | The newest 100,000 | 2.9 to 3.1 |
| Everything until seven months ago | The newest 100,000 | 3.7 to 4.1 |

As text, the first took 2.1 s, both with the files dropped from the page cache and with a keeper dead. So the search takes 1.5 s and the rest is in handling its results.
The year takes 421 MB on each keeper, so 2 GiB holds about five. Two empty keepers copied it in a minute. The node that answered peaked at 101 MB of memory.

## A wrong guess

At first keepers only offered their files, every 15 s. A test that wipes three nodes in turn then once ended with a wrong count of gaps. The likely cause is that it wiped a second node
before the first had been offered every file. A keeper now also fetches what it lacks as it starts, and the test waits for three whole copies. It takes half as long.

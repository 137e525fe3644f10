# Polling for marks

The page asks what has changed in its scan's marks every 4 s, so 400 viewers make 100 calls a second. Nearly all are answered with nothing. That load had never been measured.

`benchmarks/gateway/mark_polls.py` ran six nodes, three members of etcd and a gateway on four cores of a machine whose load was about 100.
Cells are cores, less those of the round without polls before, over six rounds: three with 100 scans of 10 marks, and three with one scan of 10,000. The number of marks made no difference.
The two builds ran one after the other, and not by turns.

| A poll | Gateway | Nodes | etcd | Median wait, ms |
|---|---|---|---|---|
| Reads the scan's name, the settings and the open sheet, and confirms both names with their witnesses | 0.11 to 0.13 | 0.79 to 0.97 | 1.0 to 1.5 | 12 to 34 |
| Compares the revisions of those three rows with the last reading's, in one read | 0.13 to 0.15 | 0.15 to 0.20 | 0.40 to 0.48 | 5.5 to 6.5 |

On a quiet guest of 32 vCPUs that one read still cost etcd 0.52 cores, so the load was not to blame. Polls that meet on a node now share a read, at most every 50 ms.
Here the viewers have random phases and the 100 scans, and the builds took turns, with two rounds each: shared, alone, shared.

| The read | Gateway | Nodes | etcd | Median wait, ms |
|---|---|---|---|---|
| Alone | 0.09 to 0.10 | 0.12 to 0.13 | 0.27 to 0.29 | 15 |
| **Shared** | 0.10 to 0.15 | 0.10 to 0.13 | 0.06 to 0.19 | 33 to 45 |

A waiting poll holds one of its gateway's 16 threads for marks, so by our count a gateway answers about 320 a second. Beyond 1,300 attended pages they would refresh less often. That was not measured.

A gateway keeps to one node, so that node remembers the last empty page of each scan, and the rows behind it. Any change to the scan or its marks writes one of them, and a rebuild writes the settings.
The witnesses are there to catch a catalog that was put back. That takes an election, so the page is also tied to etcd's term. A poll never moves its cursor, so even a wrong "nothing" would lose no mark.

These were judged by reading, and not built:

| Option | Why not |
|---|---|
| Ask the metadata replicas, as viewers do for versions | It spares etcd altogether, at six calls a poll. But a hint can be late after an outage, and a list that follows a confirmed change should have it |
| Poll less often | A mark is often set while two people talk about it |
| Push changes over the WebSocket | Every gateway would have to watch the catalog, for a saving of under a core in the whole cluster |

The first shared read had a bug that eight usual schedules missed, and 4 of 60 others found. When the read failed, braces made a list of two answers in place of one for each poll, and the first was "unchanged".
It now has a story of its own, and 160 schedules passed after the fix.

# Polling for marks

The page asks what has changed in its scan's marks every 4 s, so 400 viewers make 100 calls a second. Nearly all are answered with nothing. That load had never been measured.

`benchmarks/gateway/mark_polls.py` ran six nodes, three members of etcd and a gateway on four cores of a machine whose load was about 100, which inflates every figure.
Cells are cores, less those of the round without polls before, over six rounds: three with 100 scans of 10 marks, and three with one scan of 10,000. The number of marks made no difference.
The two builds ran one after the other, and not by turns.

| A poll | Gateway | Nodes | etcd | Median wait, ms |
|---|---|---|---|---|
| Reads the scan's name, the settings and the open sheet, and confirms both names with their witnesses | 0.11 to 0.13 | 0.79 to 0.97 | 1.0 to 1.5 | 12 to 34 |
| **Compares the revisions of those three rows with the last reading's, in one read** | 0.13 to 0.15 | 0.15 to 0.20 | 0.40 to 0.48 | 5.5 to 6.5 |

A gateway keeps to one node, so that node remembers the last empty page of each scan, and the rows behind it. Any change to the scan or its marks writes one of them, and a rebuild writes the settings.
The witnesses are there to catch a catalog that was put back. That takes an election, so the page is also tied to etcd's term. A poll never moves its cursor, so even a wrong "nothing" would lose no mark.

These were judged by reading, and not built:

| Option | Why not |
|---|---|
| Ask the metadata replicas, as viewers do for versions | It spares etcd altogether, at six calls a poll. But a hint can be late after an outage, and a list that follows a confirmed change should have it |
| Let polls wait and share a read | Each holds one of a gateway's 16 threads while it waits, and so holds up first listings. With several gateways, few would meet on one node |
| Poll less often | A mark is often set while two people talk about it |
| Push changes over the WebSocket | Every gateway would have to watch the catalog, for a saving of under a core in the whole cluster |

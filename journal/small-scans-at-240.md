# Committing small scans on a large cluster

## The problem

Sixteen clients committed 15 scans of one extent a second on 240 nodes. The aim is 300, and **it has not been shown**.

## What was changed

| Cost | Change |
|---|---|
| Each ingest read all members from etcd, and had its whole group pinged | Above 32 nodes, the members are read every 3 s or when a duty changes. A node surveys the group for its first two ingests in a second, and so does the controller for all of them |
| Four new threads, and new connections to seven nodes | Up to 4 MiB uses the client's own connections, and only the nodes that hold an extent |
| A roster for each ingest | The client's last one, if it is under 5 s old |
| The client polled the last 256 scans that it had stored, twice a second | Only its first eight |
| 23 requests to etcd, one after another | 15, by our count |

## Results

240 local nodes with TLS had about 7 cores of a machine whose load was 60 to 130. They use 1.4 cores at rest, which is included. Each row is two runs in one cluster, and its CPU is that of the second.

| | Scans a second | Nodes' CPU, ms a scan | etcd's |
|---|---|---|---|
| 16 clients; the first three changes, but for the controller's part and the 3 s | 18, 18 | 249 | 66 |
| Also less polling, and without TLS | 26, 25 | 171 | 62 |
| With TLS, fewer requests, and audits that send a layout only to holders | 44, 30 | 174 | 58 |
| Also the controller's part and the 3 s | 39, 31 | 151 | 53 |
| The same, from 64 threads of one client | 105, 98 | 57 | 19 |

We expected the pings to be the whole cause, and then the polling. Neither was. No function takes over 4% of the profile. A quarter is etcd, and about a quarter is handshakes:
at these rates many pairs of processes talk less than once a minute, so their connections close. A local cluster also lists every node as a seed, so 16 clients can call 16 nodes, which share no requests to etcd.

The last row used all the CPU that it could get. At its cost, 300 a second needs about 20 cores, of which 2.6 for the busiest etcd and 2.6 for the node that is called. Only separate machines can settle it.

## Tried and dropped

A node asks whether an ingest is pending by a listing that all of its ingests share. Reading one key when there is only one would save two more requests. But many nodes then no longer share the host's read,
which `SlowCatalog.TheNodesOfManyIngestsShareTheirReads` caught.

## Not tried

- One call for a scan of a few extents, in which a node begins, stores and commits. Clients would need no connection to the holders.
- The controller sends every new scan's record to its holders again, with a read of etcd for each, though the commit has told up to 16. etcd stayed busy after the last run, and we suspect this.

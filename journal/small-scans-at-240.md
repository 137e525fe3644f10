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

The controller sends every new scan's record to its holders again, with a read of etcd for each. We suspected that, and read 64 entries at once (512bd58e). These are runs by turns of `catalog_bench load`,
on 36 nodes with TLS that shared three cores at a load of 200 to 410.

| | Scans a second | Nodes' CPU, ms a scan | etcd's |
|---|---|---|---|
| A read for each | 28, 31 | 57, 54 | 40, 39 |
| In batches | 28, 32 | 58, 51 | 38, 35 |

It spares etcd 8%, and gains no rate. On those three cores 240 nodes took 9 scans a second from 16 clients, at a load of 215, and the cores were 96% busy. A scan cost 318 ms of CPU: about 90 for the cluster at rest,
84 in etcd, and 45 in the TLS library, mostly on the threads that shake hands. The busiest etcd took 8 to 26 ms a scan in these runs, so 300 a second would need 2.5 to 8 cores of it.
At a load of 375, ingests into 240 nodes with the batches failed as `unavailable`. We put that down to starved nodes, and did not repeat it.

## Not tried

- One call for a scan of a few extents, in which a node begins, stores and commits. Clients would need no connection to the holders.

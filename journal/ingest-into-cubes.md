# Keeping nodes busy when neighbours share a node

## The problem

With cubes, 31 ingests of 11 GB at once on 256 nodes took 102 to 154 s each, against 49 to 94 s with sides. The uploader gave
every node an equal part of its memory: at that width, two batches of 113 KB in flight. That was enough while every block went to all
nodes. With cubes, twelve rows in turn go to the same nine first holders, so those small windows were the whole pipeline.

## What was tried

Seconds for one phantom on 96 local nodes, each with one disk of 20 MB/s and 10 ms. The machine was heavily loaded, so these are rough.

| | 3000 × 3000 × 94 | 512 × 512 × 2000 |
|---|---|---|
| Striped, as in 6b7107a | 5.6, 5.4, 6.4 | 2.7 |
| Cubes, an equal window for each node | 10.7, 11.8, 8.7 | 10.1 |
| Cubes, one pool, of which a node may have 4 MiB | 6.8 | 9.7 |
| The same with 8 MiB. Chosen | 6.4, 7.4, 4.7 | 9.6 |
| The same with 16 MiB | 4.7 | 7.9 |
| 8 MiB, with a layer's rows taken in scattered order | 3.4 | 6.9 |

On six unthrottled nodes all took 0.8 to 1.2 s for 512 × 512 × 1000.

- A third of the uploader's memory is for the batches being filled, and the rest is one pool for those in flight. A node's limit stays,
  because after a failure all that is in flight must be written before the others can seal, and because a node can slow an ingest for its viewers
  only by holding each batch for up to 0.5 s.
- The scattered order was left out. It would defeat the read-ahead of files and the cache of decoded chunks, so only phantoms would be sure to gain.
- The narrow scan is still slower where single nodes are the limit. By the placement's rule a scan with small slices keeps to a few cells, so
  fewer nodes share its writes, and no window changes that. We did not confirm that this is the whole cause.

## The disks were the larger cause

The narrow scan put 38 to 45 MB on each of 36 nodes, which should take 2.3 s and took 6 to 7. Giving the uploader 500 MB, and a node up to 200, still left 3.4 to 7.1 s. The nodes were writing at about 8 MB/s,
which is one write of 128 KiB at a time. A disk's depth starts below the work of one write, so its writes never overlapped, and the scheduler never learned that they could. Striping had hidden that, by using all 96 disks.
A disk that no slice is reading now takes three writes at once.

| Seconds, two runs each | 3000 × 3000 × 94 | 512 × 512 × 2000 |
|---|---|---|
| 6b7107a | 3.3, 3.4 | 2.4, 2.2 |
| Cubes | 5.5, 5.5 | 7.8, 6.7 |
| Cubes, and three writes at once | 2.6, 2.7 | 3.9, 3.3 |

The narrow scan is still half as slow again, and its 36 disks cannot take it in under 2.3 s. A larger pool might come near that, but calls time out from when they are posted, so on a slow uplink it needs a queue of its own.

Twenty-nine ingests of 0.3 GB at once, into 256 local nodes with TLS and eight disks of 100 MB/s each, took 4.2 to 5.7 s each in two runs. The target is 8 s.

## Why the uploader is not a graph on the runtime

The runtime pulls: a job lists its extents once, any one holder answers each, and a slow holder is hedged. An ingest pushes. Making it a job needs
four things that no other graph uses:

| Needed | Because |
|---|---|
| A lazy split that other threads feed, and can be held up | Extents come from the encoders, and a stream cannot be listed or read again |
| A payload in the ask, with credit counted in bytes sent | Today credit covers answers, and asks are small |
| A route to all holders, with no hedge or retry | A blob is dropped once sent. A failure is mended by sealing and topping up |
| A leaf that may block, with a writer that spans asks | The node's session runs on its event loop |

Opening, sealing, topping up and taking back a node are most of the uploader, and would stay as calls. So the change would add about as much as
it deletes, by our estimate, and would put writes on the one thread that merges, where four were needed for speed. It was not attempted. Nor do calls
share the runtime's table of peers. The controller's calls would keep their detector, so nothing would go, and an ingest would drop a node after 1.5 s of silence and not 3, at the price of a seal and a top-up.
Repair's copying and the top-up are fetch graphs on the runtime.

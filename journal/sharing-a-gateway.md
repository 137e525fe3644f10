# One gateway for many users

**The problem.** The gateway made a whole client for each WebSocket and each running request: three threads, and a connection to every node.
On 12 nodes, 64 requests took it to 250 threads and 1,200 descriptors. Its memory went to whoever came first, so 40 stalled or 8 heavy requests got 4 to 35% of
another viewer's slices refused. And it sent pixels, 10.5 MB for a peak slice.

## Rights on a shared connection

| Option | Why not, or why |
|---|---|
| The gateway has a token, and checks its users' | Whoever takes the gateway can read every scan |
| A connection belongs to the token that opened it | That token's revocation would end everybody's slices |
| Register a token once, and send a handle | Both ends must keep the handles in step across lost connections, to save about 200 bytes an ask |
| **Each call and ask carries the token** | Chosen. The node remembers its verdict for half a second. Native clients send the same bytes as before |

The node gives each user a session, as if they had a connection. With one session for all, a user's 768 reads from a cold disk would have blocked the others'.
So the node's turns and the disks' fairness needed no change.

## Threads

A deep zoom of a slab can keep the merge inside one tile for seconds, and an engine has one thread. Relaying every slice's tiles to a pool of mergers would free the engine,
but a thick slab's tiles can be 30 times its partial results, and the runtime cannot push back on one job. So slices are classed as light or heavy from the request, and each class has its own engines.

Catalog calls still block, on bounded pools. The waiter keeps the deadline, not the worker, so the pool's size does not matter in an outage. With 400 requests at once and three of four nodes frozen
or dead, the last heard `unavailable` after 1.64 s, and the gateway had 76 threads.

A wrong guess: that a WebSocket kept the 2 s because each slice did. A run of `chaos` behind gateways broke it 51 times, since a request that had waited behind a failing one then waited out the outage afresh.
Counting every wait would fail requests that only lacked credit. So the wait counts while the socket's last slice ended as `unavailable`.

## Shares

Turns and memory follow the dynamic threshold of switch buffers: the more a party holds, the more it must leave free. Fixed quotas waste an idle gateway, and a queue for each token
is not enough, since the demo's link gives everybody one token. So memory also counts the connection. An evicted reader's memory counts until it is really free, and the slice that wants it waits.

One token asked for large slices for 8 s, beside a viewer of 1024² with the same token. The default is 4,096 MiB. Each is one run on a busy machine.

| Load | Viewer's slices refused | Its p99 | Gateway's peak, MiB |
|---|---|---|---|
| 40 stalled readers of 8192² | 0 of 208 | 27 ms | 3,106 |
| 8 PNGs of 8192² | 0 of 214 | 18 ms | 1,479 |
| 64 mean slabs of 4096² | 0 of 211 | 16 ms | 766 |
| 64 readers of 8192² | 0 of 205 | 43 ms | 1,437 |

## The relay

The gateway holds all of a slice's tiles before it sends any. Streaming them would save the time of the gather, but a new version or a lost node would then restart a slice halfway through the browser's merge.

These are milliseconds of CPU for a peak slice, with seven viewers and TLS on both sides. The 32 cores had a load of 63 in the first run and 40 in the second, so the engines' column shows the noise.

| TLS to the browser | Sockets' threads | Engines |
|---|---|---|
| Asio's stream: a system call for each record of 16 KiB, and OpenSSL's cipher | 10.2 | 3.8 |
| The nodes' records, and a system call for each message | 4.5 | 4.3 |

## The audit log

Opening a scan is not seeing it, and a client need not open again to export. So the nodes that serve the voxels write the line, each for itself. One line for the whole cluster would need a node
that the client must tell, and a client could skip that. Repeats are dropped by their text, which covers opens, listings and refusals with one rule.

## The rules in detail

These are the rules of 0.5.0.

All users share the gateway's threads and its connections to the nodes. No thread waits for a reader, so a slow one costs only the memory of its own slices.

| What | How it is shared |
|---|---|
| Threads | A heavy slice never shares a thread with a light one. A slice is heavy if it has over 2²³ samples (its pixels times its planes), as tiles or as pixels, if it may cross over 65,536 extents, or if it is a slab so sheared that each tile costs as much as a whole extent. On each thread, the token with the fewest slices under way goes next |
| Turns | Light slices are cut in turn. One token may have three quarters of an idle gateway, and busy tokens get equal shares. A token's requests start in order of arrival |
| Bulk reads | Zarr chunks, files and large boxes take turns of their own, on the heavy threads. A file reads ahead only while over half of the memory is free |
| Unfinished slices | A thread takes 1,024. Beyond that, only a token that has an equal share of them or more gets `overloaded` |
| Memory | A slice must leave free four times what its connection holds and a sixteenth of what its token holds, up to an eighth of the slices' memory. So a smaller request, or another token's, still finds room |
| Taking memory back | When a slice has to wait, readers who have left theirs unread for a second are cut off, if that makes enough room. Those who hold the most go first, and never for a token that holds more than theirs |

Slices, with their working memory, get seven eighths of `--memory-mb`. Connections are bounded by their number and not by this option.

A gateway has at most about 110 threads, however many users it has, and at most 13 connections to each node. It needs a descriptor for each of those and for each caller.

# Credits at the client, turns at the node

## The problem

400 viewers may each be owed 10 MB of tiles. A node must not buffer for one that has stopped reading, and must not make
the others wait for it.

## The choice

An ask *is* the credit. The client releases extents through a window counted in bytes, and the node sends one answer for
each extent and nothing else. There are no credit messages. We considered explicit per-node grants, as in Flink, and did
not build them: they add a round trip and a second account of the same bytes, and credit left at a dead node must be
written off. Here the credit belongs to the token, so it moves with it to the other replica.

The window alone does not protect a node, because a stalled client has already asked. So the node cuts for a connection
only while its socket has taken everything, in turns of 320,000 samples, and unpins its extents at the end of each turn.
Cutting happens on the connection's own network thread, with no hand-off.

## What we got wrong

- **Fetches were outside the bound.** Export's blobs went straight into the connection's backlog. The independent check took
  one node to 2,488 MB with 400 clients stalled on exports, and to 283 MB with 400 stalled on slices. With a node-wide
  window for blobs, and turns that shrink once many clients have stalled, those are 158 and 141 MB.
- **The window was 48 MiB.** A client that fell behind then had four or five images open, and each new one was 12 MB of
  fresh memory. It is 24 MiB now: two peak slices. It changed together with the cache's backing (`fresh-memory.md`), so we
  have no figure for it alone.

## One message for many reads

A request on 24 nodes misses about 19 extents on each. Sending each tile as its read ended would be 450 more system calls
a slice at both ends. Finished reads wait until the session's others end, or 96 are ready, or 4 ms pass. That was reasoned
from the cost of a send, not compared.

## One reply for a short ask

With 240 nodes an ask is 33 extents and 18 KB, and usually one or two of them are not cached. The node sent the cached tiles at once and
the rest in a second message, which made 4.9 TCP segments for each node and slice, where 3 is the least. A reply under 48 KiB now waits
up to 4 ms for its reads (a35c3c4). The slice needs those reads anyway, so only the overlap of a few microseconds of merging is lost. We did not
count the segments again.

A zoomed slab's tile may hold eight times an extent's samples, but was charged for one, so its turns were up to eight times too long. It is now charged in full.

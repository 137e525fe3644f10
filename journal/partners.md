# How many partners a node has

**Open.** Eight partners halve the p99 when connections stall. The product still has 239, because the change is to a stored format.

## The problem

On 240 machines with 126 viewers the median was 31 ms and the p99 120, in every second alike. We split the 47,333 slices by
how many extents had been asked of a second holder. A node's share of a slice is 33.

| Extents asked twice | Slices | Over 70 ms |
|---|---|---|
| None | 33,453 | 0.7% |
| 1 to 50: one node lagged | 10,913 | 20% |
| Over 50: two or more did | 2,967 | 44% |

So the tail was the slices that the hedge had tried to save, and failed to.

## Wrong guesses

| Guess | Against it |
|---|---|
| A node pauses now and then | All viewers would lag together. Every 25 ms had about the same share of hedged slices |
| The other holder's cold read is slow | Jumps, which make many cold reads, were only 5 ms slower than scrubs |
| Lost packets, and TCP's timeout | Locally, with one packet in 2,000 dropped, as many slices were hedged and none took over 41 ms. We think the hedge's ping prompts the retransmission |

## The cause

A node's second copies are spread over all 239 others. Any two nodes then share 2 × 33 / 239 = 0.28 of a slice's extents, so
when two connections are stalled at once, one time in four some extent has no holder to ask. With three it is over half. And a
client whose stalls last 100 ms, a few a second, often has two.

With 8 partners, two given nodes share anything at all only one time in 30.

## The experiment

`benchmarks/with_stalls.sh 50 60` blocks one direction of a connection for 60 ms, at one packet in 2,000. That gives the same share of
hedged slices as the real machines did. 86c3310 puts the second copy 1, 5, 11 or 17 nodes after the first, and 10d6d7e is its parent. They
ran in turn, three times each, on a 32-vCPU Zen 3 guest. No slice failed or was wrong.

| | 239 partners | 8 partners |
|---|---|---|
| 240 nodes, 5 viewers, stalls: p50 in ms | 18.9, 18.4, 18.7 | 18.2, 16.5, 18.3 |
| p99 | 90, 101, 94 | **50, 42, 51** |
| p99.9 | 112, 122, 117 | 66, 91, 109 |
| Slices over 60 ms, of 3,025 | 61, 83, 67 | 4, 7, 16 |
| 24 nodes, 18 viewers, no stalls: p99 in the 5 s after a kill | 40, 40, 28 | 57, 55, 50 |

The price is that a dead node's reads fall on four nodes. We did not measure a kill with busy disks, or repair. By
calculation, the odds that a second dead disk loses data would also fall about thirtyfold, and each loss would be as much larger.

## Why it is not in

The experiment is not a product. It ignores racks, and a change of layout moves most second copies. Ingest through a failure
relies on a surviving holder staying a holder. And a node or client of 0.1.0 would ignore a new field in a layout, and look for
second copies in the wrong place, so a rolling upgrade needs every node to have said that it knows the scheme before any scan uses it. We
would not rush that.

## The design that we would build

Keep rendezvous hashing, whose scores for a row and a node are fixed, since that gives least movement. Score *edges* and not nodes: each id has
eight edges to fixed other ids, a row draws a number for each edge, and a node's score is the best of its edges, the edge's owner
first. The best edge then names both holders. If one end is absent or in the same rack, the next best node stands in, so repair still spreads
over the whole group. The layout must record the highest id whose edges count. Eight edges out, and not four, would halve the cost of a kill.

We also considered fixed pods of eight nodes. A pod that is new or has lost members carries a whole pod's load, unless weights change, and that
moves both copies.

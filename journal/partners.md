# Sides and partners

A layout of 64 or more nodes has two sides, each with a whole copy. A viewer reads from one side, and a node shares nearly all of its
extents with 16 nodes of the other.

## The problem

On 240 machines with 126 viewers the median was 31 ms and the p99 120, in every second alike. We split the 47,333 slices by
how many extents had been asked of a second holder. A node's share of a slice was 33.

| Extents asked twice | Slices | Over 70 ms |
|---|---|---|
| None | 33,453 | 0.7% |
| 1 to 50: one node lagged | 10,913 | 20% |
| Over 50: two or more did | 2,967 | 44% |

So the tail was the slices that the hedge had tried to save, and failed to. A node's second copies were spread over all 239 others.
A hedge therefore asked about 30 more nodes, any of which could stall too. And any two stalled nodes shared an extent one time in four.

There was a second cost. A slice was 240 requests and 240 replies of 18 KB. By the network probe's figures, half of what a client
machine spent on receiving went on the number of messages and not on their bytes.

## Wrong guesses

| Guess | Against it |
|---|---|
| A node pauses now and then | All viewers would lag together. Every 25 ms had about the same share of hedged slices |
| The other holder's cold read is slow | Jumps, which make many cold reads, were only 5 ms slower than scrubs |
| Lost packets, and TCP's timeout | Locally, with one packet in 2,000 dropped, as many slices were hedged and none took over 41 ms. We think the hedge's ping prompts the retransmission |
| Two sides are enough, since two stalled nodes of one side share nothing | The hedge then asks 50 nodes and not 30, and one of those stalls. See a1426ea below |

## The designs

`benchmarks/with_stalls.sh 50 60` blocks one direction of a connection for 60 ms, at one packet in 2,000. That gives the same share of
hedged slices as the real machines did.

| Commit | Design |
|---|---|
| 7c4d9c4 | Any two nodes |
| 86c3310 | An experiment: the second copy is 1, 5, 11 or 17 nodes after the first. It ignores racks, and a change of layout moves most second copies |
| a1426ea | Two sides, written as racks 1 and 2. It needs no new format |
| 134e311 | Two sides, and seats that give each node 16 partners. **Chosen** |

The experiment ran three times in turn with its parent on a Zen 3 guest, with 5 viewers on 240 nodes. The p99 was 90, 101 and 94
before, and 50, 42 and 51 after. On 24 nodes without stalls, the p99 after a kill rose from 28-40 to 50-57, since a dead node's reads fell on four nodes.

The others ran once each on a Zen 5 guest, with 6 viewers on 240 nodes, 128 MB caches and TLS (`tenth --seed 412`). Waits and CPU are in ms.

| | 7c4d9c4 | a1426ea | 134e311 |
|---|---|---|---|
| p50 | 17.8 | 16.7 | 13.2 |
| p99 | 99 | 92 | **55** |
| p99.9 | 133 | 155 | 104 |
| The client's CPU for a slice | 17.2 | 15.5 | 13.0 |
| Disk reads for a slice | 115 | 410 | 408 |

[the-full-size.md](the-full-size.md) has what it did on real machines.

## How seats work

Ingest through a failure needs a surviving holder to stay a holder, and growth should move only the newcomer's share. Rendezvous hashing
gives both, as long as the score of a row and a node is fixed. So we kept it, and made scores *agree*: a node's score comes from its seat and
not its id, and in each block of rows a seat of the second side borrows the seed of one of 16 seats of the first. The two sides hold
their own contests, each perfectly even, and the same seed usually wins both. If it has no node on one side, that side's next best wins, so
nothing is special about a missing node, and a dead node's share is still rewritten over its whole side.

| Rejected on paper | Why |
|---|---|
| Score edges between fixed ids | It needs a highest id in the layout, and racks make the load uneven |
| Fixed pods of nodes | A pod that is new or has lost members carries a whole pod's load |
| Seats by id alone | A rack's partners would be one rack, which its failure would load twice over. Neighbours are dealt to different benches instead |
| Narrower stripes | 300 viewers of one scan would fall on a quarter of the nodes |
| A second connection to the stalled node | It helps only if the stall is in that one connection |

Sixteen partners and not eight, because a dead node's viewers go cold on its partners' disks all at once.

## The price

- An extent that viewers of both sides look at is read and cached twice. The benchmark's viewers share most extents by chance, so its disk reads
  more than triple. Viewers of different scans lose nothing. That is why narrow layouts, whose replies are long anyway, have no sides.
- Repair reads from 16 nodes and not 239.
- It is a second format of layout. Its JSON has no `nodes`, so an older program fails to read it and cannot look in the wrong place. No
  version gets it until every member has registered that it can read it.
- A version that was stored without sides keeps its layout, since seats would move every copy.

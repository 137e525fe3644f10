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

## Repeated

7c4d9c4 and 9ce6e75 then took turns on Zen 3 guests, three runs each, with 5 viewers on 240 nodes, 128 MB caches and TLS. Other changes lie between them too.
The traces are `tenth --nodes 240 --cache-mb 128 --viewers 5`, of 25 s under stalls and 22 s with `--variant kill`. The release's first run on each guest had a busy host.

| Trace | Figure | 7c4d9c4 | 9ce6e75 |
|---|---|---|---|
| Stalls, seed 601 | p50 | 34.2, 26.0, 27.6 | 21.8, 21.0, 21.9 |
| | p99 | 140, 116, 128 | 77, 95, 100 |
| | p99.9 | 200, 160, 169 | 119, 168, 146 |
| | CPU for a slice | 202, 173, 181 | 158, 153, 159 |
| | Disk reads for a slice | 260, 465, 457 | 501, 482, 486 |
| A kill, seed 602 | p50 | 26.9, 26.5, 27.1 | 23.5, 22.1, 22.7 |
| | p99 before the kill | 70, 59, 73 | 71, 57, 61 |
| | p99 of the 5 s after it | 870, 997, 943 | 937, 858, 947 |
| | CPU for a slice | 202, 198, 201 | 192, 183, 181 |
| | Disk reads for a slice | 505, 483, 490 | 549, 556, 535 |
| A kill, seed 605 | p99 before the kill | 148, 76, 84 | 80, 84, 76 |
| | p99 of the 5 s after it | 1,451, 1,030, 909 | 1,083, 939, 934 |
| The same, no ingest | p50 | 25.9, 25.4, 21.7 | 19.3, 19.3, 17.4 |
| | p99 before the kill | 33, 37, 29 | 25, 28, 25 |
| | p99 of the 5 s after it | 34, 42, 32 | 27, 29, 26 |
| | CPU for a slice | 132, 133, 121 | 100, 100, 96 |
| | Disk reads for a slice | 464, 464, 445 | 481, 481, 466 |

The gain under stalls repeats, but it is a quarter of the p99 and not the 44% of the single run. Without stalls or ingest, the median and the CPU fall by a quarter. A dead node's 16
partners take its reads without a longer tail, though these disks were only 1% busy. The 900 ms after a kill needs [an arriving scan](an-arriving-scan-at-240.md), and is the same with sides and without.

Disk reads rose by 4 to 12%, and did not triple. Five viewers already cause about one read for each extent that is new to a slice, so there was little sharing to lose. We do not know why the release
read so much less in the single run above, and in two of its runs on a busy host.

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
- A version that was stored without sides on a wide layout keeps it, since seats would move every copy.

## Getting sides back

At first a version that lost its sides never regained them. So one rack of four that was off for 30 s cost the versions that had moved a
quarter more CPU and tail for good.

| Option | Why not, or why |
|---|---|
| Give sides to every layout that could have them | An upgrade from 0.1.0 would rewrite the whole archive unasked |
| Give them at any move | So would the loss of one node, and its repair would take a hundred times as long |
| Give them with the move that adds the nodes which first make them possible | Built, and withdrawn. It needs no state, but the 64th node would rewrite the archive and shut out older clients, where adding a node should move only its share |
| **Note in the entry that the version lost them, and give them back with a move that adds nodes** | Chosen. A returning rack moves a large part of the copies anyway, and when it is whole the seats are the old ones |

The note is an optional field. 0.2.0 ignores it, and drops it if it rewrites the entry, as a rebuild does; the version then just stays as it is. So does
one that arrived while the rack was off. The bounds for losing sides are lower than those for taking them, so a node that comes and goes cannot cause a rewrite each time.

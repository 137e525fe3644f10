# Moving only what must move

## The problem

A layout named a set of nodes, and a node was in it or not. So a full node gave up its whole share, which filled the next node. A lost node moved every scan of its group,
and a segment that gave up one extent was written again. [The design of storage](storage-design.md) lists the options that were weighed on paper.

## What each change gains

These are single runs of real nodes on two cores, or on a few shared ones, with disks in memory. Other work kept the machine's load average at 50 to 90 on 32 cores.
The first two "before" figures are from an earlier day. The new code was 4d93c3c.

| Change | Case | Before | After |
|---|---|---|---|
| Steps that avoid full nodes | One of 30 nodes in 5 racks dies, at 90% full | 6.7 times its share copied, ingests closed for 71 s, and unfinished after 150 s | 2,298 extents copied for 2,298 lost, within 12 s, with ingests open |
| Holes in segments | One node joins 14 | 3,283 MB written for 281 MB taken | 246 MB for 246 MB, and a block for each segment's list |
| A step that hands a disk over | A disk of 14 to 17 MB dies among 15 nodes with links of 4 Mbit/s | 31 and 39 s, by one node | 5.9 s, by 14 nodes, at 1.03 times the bytes |
| A lost node stays in layouts that give it nothing | 26 simulated nodes | Every scan moves twice | Only those with data there |
| Fewer calls, and more moves at once | A node with 300 tiny scans is lost, and all 15 share two cores | 16 scans a second | 19. The aim of 300 was not shown |

## Steps

A layout is now its first deal and a list of steps. A step looks at a stripe's present holders, and replaces only the one that it names. The old rule drew the second holder from
the first one's rack, so a new first holder also moved second copies: by calculation a quarter more with two racks. A history cannot do that.

- **A full node is avoided, not dropped.** The step records who was avoided, so later changes of room move nothing. A node still leaves if it lacks a part of its share and cannot write.
- **A rack counts for more than room.** If the only suitable rack is full, no layout fits. Extents with one copy then get spares, and the layout stays. We used to move such a scan into one rack, which cost its whole size for one bad sector.
- **Moves leave 2% of each node for ingests.** With more, a cell of 15 at 90% could not take a loss by itself.
- **A returning node is taken out of its step**, so it gets back the copies that it still has, and equal histories give equal layouts. Its spares used to be trimmed in the 2 s before it was given its share again. The trim now waits.
- **The third copy is a step too.** We first meant to draw it after all other steps, from the first two holders. With three racks, each new first holder would then have moved the third copy half of the time.
- **A dead disk is named by the store's own hash.** The controller infers the disks from what the node lacks, so a wrong guess only leaves more for the node to refill. A replaced disk gets its share back, which copies it a second time. That pays only for large losses, so an emptied disk of under 256 extents is refilled in place. So is an emptied node's share of a small scan: with quick links and 300 tiny scans, handing over took 14 to 16 s, and refilling 4 to 6 s.

## Fewer calls for each scan

A move used to claim every holder and survey them all twice. A trim keeps the share that its node had at its claim, so only nodes whose share grows need a new claim. The holders that stay count alike before and after a switch, so their audits are enough,
until a copy fails. A holder that is merely down therefore no longer holds up a switch. `Copies` lists only the extents that are short or move.

## Wrong guesses

- **Trusting the audits for a job's first survey.** A node remembers that it was complete, and a fill does not change that. A move that outlasted its turn copied the same extents at every turn. Nodes that an earlier turn wrote to are now asked afresh.
- **Turns of 4 s on busy nodes**, so that scans behind a crawling source could not keep every place (4d93c3c). It passed in the simulator. But a real node goes on with an abandoned fill, and has only four places for fills, so the next turn queues behind it and repeats it. We took it out. One very slow link can still set the pace, once 16 scans need it. Fills are now [scheduled by source](repair-beside-viewers.md).
- **Comparing copies of index entries by address.** The trim's test for "newer" relied on entries lying in one index. Grouping them by segment broke it now and then.

## Questions for many machines

- How many scans a second are repaired when each node has its own cores? Each scan still costs three writes to etcd.
- What do viewers see during a rack's repair, now that a node takes part in up to 16 moves?
- A step avoids a node wholly. With a few huge scans in a nearly full cluster, weights may be needed to find a layout that fits.

# What the cache evicts

## The problem

`archive` with 20 viewers had a p99 of 250 ms and made 600 reads a slice, where 12 viewers made 200. [cubes.md](cubes.md) blamed the cubes, which give some nodes more than their caches hold, and proposed better steering.
That was the smaller half. A moving viewer uses its extents in a cycle, once a frame, and **CLOCK misses on nearly all of a cycle that is slightly too large**. A node with a tenth too much read everything.

## The options

We replayed the plans and read-aheads of `archive --seed 5102` through 24 simulated caches of 225 MiB, with the real placement and the phantom's real sizes, and no steering (2cc913d). Reads took no time.
Cells are reads a slice, and then the busiest node's reads a second. A node's disks can do about 25,000.

| Design | 20 viewers | 28 viewers |
|---|---|---|
| CLOCK over units of 4 KiB, as in 0.4.1 | 1,220; 85,000 | 3,350; 128,000 |
| Exact LRU, with no wasted memory | 385; 86,000 | 2,670; 128,000 |
| The same, but it never evicts what was used in the last 80 ms | 205; 15,000 | 548; 44,000 |
| The same with 7% less memory | 266; 21,000 | 792; 52,000 |
| With no waste, and a full node passes its misses to their second holders | 191; 6,000 | 401; 16,000 |
| Bound: one cache for the whole cluster | 183; 4,400 | 379; 15,000 |
| **Built** | 252; 22,000 | 814; 60,000 |

So the policy is worth a factor of four or five, and perfect balance another 1.1 to 1.4 after it.

## The design

An insertion looks at the next 128 slots of the arena, and takes the place that evicts the least worth. An extent that has left view is worth less the older it is. One in view is worth more than any of those, and least when it has
just been used. That one function gives LRU when there is room and MRU when there is none, with no mode and no lists. A hit writes one timestamp.

| One change to its first form | 20 viewers | 28 viewers |
|---|---|---|
| None | 266 | 853 |
| Sizes rounded to 4 KiB, as before | 335 | 1,048 |
| No preference for a close fit | 296 | 920 |
| Three times that preference | 262 | 839 |
| Charging only for the growth of a gap | 264 | 831 |
| 64, 256 and 512 slots | 288, 252, 243 | 901, 815, 786 |
| Staying in a window while it has victims as old. It could stay for ever | 264 | 845 |
| Kept: up to three windows before evicting what is in view, and twice the preference | 252 | 814 |
| In view for 1.2 frames, not 1.5 | 259 | 813 |

- **A frame's length is measured**, as the median time between uses of one extent in 64, cached or not. Behind a backlog frames are longer. A fixed time would then protect nothing, and hits alone say nothing once there are none.
- **A bulk read counts as a use a minute ago.** If it finds nothing older than 30 s, it takes its place among the arena's first 128 slots. So an export costs viewers at most 4 MiB a node.
- **A full cache reads nothing ahead.**
- **Extents stay contiguous.** Pages would waste nothing, but would add a dependent load to each brick. Gaps and the small window cost as much as 7% of the memory would.
- **The table is chained through the slots**, with neighbouring extents in neighbouring buckets. A look-up is two loads, both started for a whole batch. It was three.

## In live nodes

One pair of runs on a quiet 32-vCPU Zen 3, `archive --seed 5103 --viewers 20`, with TLS and disks in RAM. Only the cache differed in the slices' path.

| | p50 | p99 | CPU ms a slice | Reads a slice | Busiest disk |
|---|---|---|---|---|---|
| bd74e83 | 50 | 250 | 87.4 | 602 | 74% |
| This cache | 18 | 43 | 68.9 | 252 | 36% |

[cycles-a-slice.md](cycles-a-slice.md) has later runs on another seed.

## Not built

- **Passing misses to the second holder.** With 26 viewers that machine's cores were full while its busiest disk was at 76%, so balance is not yet the limit there. A declined read also must be answered by the second holder, even from a
  slow disk, so it needs an answer of its own in the protocol. It is the next step where nodes have CPU to spare.
- **Caching half of an extent.** A plane reads 75 of an extent's 512 bricks, and those behind it are dead. By calculation, halving extents under pressure costs a third to a tenth of the reads that evicting them does. It matters only below about
  600 MB of cache a core.

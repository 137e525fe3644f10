# Sparing a weak node

## The problem

On 240 machines, with viewers on the storage machines as well, the median machine was 70% busy and about a tenth were over
90%. The median slice waited 1.4 s, and even the tenth percentile 0.5 s. Every slice needs every node, so the slowest
node's queue was everyone's wait.

We had an answer for a slow disk, a dead node and a frozen one, but none for a node that is short of CPU or network:

- It answers pings, late but within the patience, so it is never left.
- Its disks are fine, so it declines nothing.
- A hedge asks the other holder *too*. That takes no work from the weak node, and the ration of one extent in 64 is used up
  by four nodes of 240, or by half a node of 24. The run averaged 109 repeats a slice, against a ration of 125.

## Options

| Option | Why not, or result |
|---|---|
| A larger ration | The weak node's queue still grows without bound, and in a general overload it adds work |
| Steer every extent to the holder that owes less | Built: [choosing-a-replica.md](choosing-a-replica.md). It moves extents on noise, and caches them twice |
| Let the node decline when it is busy | It cannot see a queue in the network or in its host, and its refusal waits in the same queue |
| Each client shrinks the share of a node that keeps lagging | Kept |

A returning node already had a *share*: a hash of the extent decides which of its extents go to their other holders. All
clients use the same hash, so they move the same extents, and those are cached once in their new place.

A node that holds up four slices running loses an eighth of its share, and another for each further one. The share
returns over 20 s. Four in a row is more than one pause or lost packet explains, because those end in silence first. A client
spares at most a twelfth of the cluster's load, so that a crowded cluster, where someone is always last, is not reshuffled.

## Figures

`tenth --seed 74 --viewers 30 --seconds 20` on a 32-vCPU Zen 4 guest. A node needs about half a core. A few seconds in, one or two
of the 24 are each pinned to one CPU, and stopped for most of every 6 ms. The clients are 10d6d7e and f4ab2de, in turn on
one cluster. Waits are in ms, and no slice failed or was wrong.

| Weak nodes | Before: p50, p99 | With relief |
|---|---|---|
| One, with a quarter of a core | 14, 41; and 17, 41 | 12, 40; and 13, 40 |
| One, with a tenth | 39, **5,804** | 15, 42 |
| Two, with a quarter each | 38, **8,782** | 17, **727** |
| One, with a quarter, on a machine that had other work. The relief was 11800a5's | 31, 4,365 | 14, 41 |

With two, the tail is from the first 3 s, and later seconds have a p99 of 36 to 148 ms. The extents that the two share
have nowhere to go: see [partners.md](partners.md).

We measured the last row first, and took it for the usual gain. On a quiet machine the hedge alone copes with that
case, because it withdraws what the other holder has answered. It took a weaker node to show the difference again.

It has not been run on 240 machines.

## What a review found

The first version (11800a5) counted slices in a row. One pause holds up all the slices in flight, so with four pipelined it
moved load, and any other job in between broke a true streak. Once a quarter had moved, any single lag moved more, so cold
reads could have kept it up for ever. Lags now count only 40 ms apart, and it always takes at least two.

## A test that it changed

One simulation had twelve nodes always slow, and asserted that repeats reach the ration and stay within it. With relief they
no longer reach it (2,078 of over 4,000). That test now has twelve different nodes slow in each slice, with the same bounds.

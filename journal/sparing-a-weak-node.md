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

A node that holds up four slices in a row loses an eighth of its share, and another for each further slice. The share
returns over 20 s. Four in a row is more than one pause or lost packet explains, because those end in silence first. A client
spares at most a twelfth of the cluster's load, so that a crowded cluster, where someone is always last, is not reshuffled.

## Figures

`tenth --seed 74 --viewers 30 --seconds 20` on a 32-vCPU Zen 4 guest. From about 6 s, one node of 24 is pinned to one CPU and stopped for
4.5 ms in every 6. The runs alternate on one cluster. Waits are in ms.

FIGURES

It has not been run on 240 machines.

## A test that it changed

One simulation had twelve nodes always slow, and asserted that repeats reach the ration and stay within it. With relief they
no longer reach it (2,078 of over 4,000). That test now has twelve different nodes slow in each slice, with the same bounds.

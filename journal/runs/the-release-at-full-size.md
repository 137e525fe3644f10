# The release at full size

**Three questions, written before their runs.**

1. Does the [hot list](../reloading-what-was-hot.md) make a rolling restart any more timely? On one machine, the nodes that reload take cores from the others, so only separate machines can tell. Thirty-six are the fewest with three nodes in each of twelve racks.
2. How long does a rack's repair take to its end at the true size of a node, beside viewers? A repair stays within its cells, so 60 nodes with 11 TB give each node the work of 240 with 45.
3. How does the release compare with 0.7.2 on 240 machines with real bytes, by turns, when calm, at a cold start and in a crowd? And what breaks first under twice the load, and in a repair?

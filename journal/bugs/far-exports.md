# Exports over a round trip of 400 ms

Single slices worked from that far. A model, as tester, then tried every command, and an export of 16 MB from 50 nodes had not ended after 100 s. With four at once, none of 12 ended in 22 s.

**A stray pong shrank the window for good.** The window timed the round trip by the first bytes after an ask on an empty link. They could be the pong of an earlier ping, so the link seemed near, and all answers late.
The window fell to one extent. That left most nodes idle, so they were pinged, and their pongs spoilt every later timing. Now a timing is at least the age of the node's ping, and the round trip that calls have shown.

**Healthy holders could be given up.** A node must show within 1.8 s that it has run. In slow start a frame takes up to three round trips, and a first knock two, which left 150 ms to spare or none.
Knocks now go earlier by the round trips that they need, and part of a frame shows that the node has run since its oldest open ask. In simulation 22 of 31 timings had failed, and none does. We did not try the two changes apart.
A longer limit would have broken the 2 s for frozen nodes whose machines go on sending.

Afterwards 48 of 48 exports ended, from 20 and 50 nodes, and all but one in 5 to 9 s.

## What remains

- That one took 27 s. We suspect that the window takes the extra round trips of slow start for a queue, and have not checked.
- With the relay's default queue of 500 packets, bursts lost 7% of the packets, and 9 of 72 exports failed as `unavailable`. At that distance, a retransmission or two use up the 2 s.

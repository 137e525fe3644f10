# A recent queue made a held-back request fail late (partly open)

**Found by** `test_time_held_back_counts_only_while_the_nodes_were_silent`, at 2.002 s against its limit of 2. That looked like noise on a loaded machine. Printing the times showed otherwise: 2.003 to 2.009 s in six runs, where 0.4.1 takes 1.65.

**Cause.** [The cure for surges](../busy-is-not-dead.md) gave a node a whole second to answer a probe for 3 s after any node had told of a long queue, however late the request was.

**First try.** A connected node got only what was left of the 2 s. That broke `Gather.ALateRequestDoesNotHurryNodesThatHaveLongQueues`: a request that a slow open had delayed by 1.7 s left healthy, starved nodes 100 ms, and called them unavailable.

**Fix.** That second is cut short at 1.8 s from the request's start, but not below 700 ms. The test now takes 1.80 s. See `Peers.ARecentQueueDoesNotTakeAHeldBackRequestPastTwoSeconds`.

**Open.** A request that was held back for over 1.3 s is still told late, if its nodes freeze just after a queue. Until the probe is answered, the client sees the same as it would of a healthy node that waits for a core. So one of the two rules must yield there, and a late error does less harm than a false one.

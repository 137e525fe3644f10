# Timing the phases of every slice

**The problem.** On 240 machines, nine nodes in ten answered a slice in 19 ms, and yet the p99 was 105 ms. Only a private patch to
the client could show that. The product had `SliceOptions::trace`, which keeps four spans for every frame: too much to leave on,
and it says nothing of a node that never answers.

**The choice.** `flow::PhaseTimer` is told of each ask and each frame, and leaves 20 numbers in the slice's statistics. It reads the
clock twice for a frame, and writes four bytes for an extent. Nodes already sent their own times, so the protocol is unchanged, and
the timers work with nodes of 0.7.2.

Three definitions differ from the patch's.

- **Only first asks count towards "90% of the nodes".** A hedge goes to as many as 14 other nodes, long after they have answered their
  own asks. Counted as their answers, it would move the 90% out into the tail. That time is the limit that the p99 is judged by,
  so more hedging would have looked like a shorter tail.
- **A node that never answers counts as last.** The patch took 90% of the asks that had ended, and so left out the slowest.
- **An ask's stages add up to its wait.** A node's `read_us` starts when the ask reaches its socket, so it includes any pause of the
  node. The queue's time is therefore taken first, and the disks get only what is left.

**What it cannot tell.** "Network or socket" is all that the node did not account for. A client that is slow to read its sockets
shows there, and so does a whole virtual machine that is paused before its kernel has taken the ask.

## Telling the operator

Only a client knows which node was last, and an operator can ask only nodes. A field in the next ask, as for dropped slices, would cost
no frame. But a client steers away from exactly the nodes that it would tell. So it sends a notice of 8 bytes, which 0.7.2 skips. That is
at most one frame for a slice beside some 150, and none unless the node came 10 ms after the median. The lag counts from the median
and not from the 90%, since with fewer than ten nodes the 90% is the last. A node that has no connection is not told: `status` shows that one.

# A broken connection long ago shortened the wait after the next

**Found by** a model as tester. It was read in the code, and shown in a unit test; no real read was seen to fail.

**Cause.** A node's first break counted until it next answered an ask. A long read only pings the holders whose turn is yet to come. So after one restart, any later break of that connection gave the node up at once, and with its partner away the read failed needlessly.

**Fix.** A connection that has stood for 1.5 s also clears the old break. A node that keeps greeting and hanging up is still given up.

**Test.** `Peers.ABreakLongAgoDoesNotShortenTheWaitAfterAnother` failed without the fix, and has both cases.

**Cost.** None that was measured.

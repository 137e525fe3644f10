# A rush of handshakes hid a lost quorum for 30 s

**Found by** a model that read the journal, where the entry on busy nodes notes it. It had no test.

**Cause.** While any node said that handshakes were queueing, an open waited for the nodes that it had not yet heard, even after one had answered that the catalog has no quorum.

**Fix.** A rush now explains only silence. After such an answer the open has its usual time, and what far nodes need.

**Test.** `Directory.ARushExplainsSilenceButPutsOffNoNewsOfALostQuorum`, which failed without the fix. Its first form failed with the fix too: the seeds are shuffled, so the client never turned to the one node that would answer.

**Cost.** If the client's node is cut off from the catalog while all the others are in a rush, the open fails after 2 s where it used to wait and succeed.

Waiting for such answers from a majority of voters would be sure, but needs the very handshakes that are queueing. A client that no node has yet admitted still waits, since a knock's answer says only that the node runs.

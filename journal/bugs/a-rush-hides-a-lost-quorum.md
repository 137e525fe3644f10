# A rush of handshakes can hide a lost quorum for 30 s

**Found by** a model that read the journal, where the entry on busy nodes notes it. It is still open.

**Cause.** While any node says that handshakes are queueing, an open waits for the nodes that it has not yet heard, even after one has answered that it reaches no quorum.

**Tried, and undone.** We let one such answer end the wait. Our own test passed, and we landed it having run only the tests that we thought related.
The whole suite then failed `Rush.IsWaitedOutWhileANodeThatMayHaveAQuorumIsSilent`, which is right: that one node may be cut off. The cluster promises to open scans without any one node, so we had traded a late error for a false one.

**Left to try.** The answer could say more. If most voters refuse the node's connections, or tell it that they have no leader, no other node has a quorum either. Frozen voters would still look like a cut.

**Test.** `KnownIssues.ARushPutsOffNoNewsOfALostQuorumThoughOnlyOneNodeIsHeard` is expected to fail.

**Cost.** None, since nothing changed.

# A request that was held back reported frozen holders late

**Found by** us, in earlier runs under load. After an overload, a request that had waited 1.7 s in its viewer or for its open needed 2.4 s to fail.

**Cause.** While nodes have lately told of long queues, a ping is awaited for at least 0.7 s. The first ping went out only when the request reached the runtime.

**Fix.** For as long as that longer proof applies, the client keeps pinging the nodes that it knows, with or without a request. So the proof is under way when a late request comes.

**Test.** `Gather.ARecentQueueTakesNoHeldBackRequestPastTwoSeconds` failed without the fix, and also requires that healthy nodes are not given up. It replaces the expected failure `Peers.NorOneThatWasHeldBackForMostOfThem`, which fixed the time of the first ping, and so could not pass by this means.

**Cost.** For 3 s after a long queue, up to 2.5 pings a second to each node that is otherwise quiet.

Earlier notes took this for a choice between a late error and a false one. That held only for a proof that begins with the request. Knocking and giving up after 100 ms was weighed and not built, since a starved node would fail it.

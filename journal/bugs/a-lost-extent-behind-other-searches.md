# A lost extent is reported late behind other searches' copies

**Found by** us, in simulation. It is still open. On a link of 20 kB/s, a request for an extent that no node has failed after 3.8 s, while 120 other requests' copies were arriving from a node that is not their holder.

**Cause.** That node's word that it lacks the extent queues behind the copies, which take no credit.

**Tried.**

| Change | Told after | Why it was not kept |
|---|---|---|
| Searches take credit from the window | 3.8 s | The window was learnt on a fast link, and admits them all |
| At most 16 searches at a node | 1.5 s | Requests whose copy exists then fail while they wait for their turn |
| At most 4 | 1.5 s | The same, and more of them |

A request that waits for its turn cannot tell whether its extent exists. So a limit needs a second kind of ask, which says only that. We did not build it: one batch of 64 copies would still take over 3 s on such a link, so it also needs a window that learns from searches.

**Test.** `Search.FailsInTimeBehindOtherJobsCopies` is expected to fail.

**Cost.** None, since nothing changed. The error is late, and never wrong.

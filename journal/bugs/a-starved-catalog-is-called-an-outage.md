# A starved catalog was called an outage

**Found by** us, in earlier runs under load. On starved machines, opens failed as `unavailable` though every node ran.

**Cause.** A node gave a read of the catalog 1.6 s, and the client gave the open about as long, whatever the catalog was doing. An entry of the log needs several members to run in turn, so it is the first thing to take seconds.

**Fix.** A node that waits calls the roll of the voters, and a client waits while its node has lately seen a majority. [The design](../a-slow-catalog.md) came from the unreleased work. That started the roll call's threads with no regard for a shortage, which would have ended the node; here a voter for which there is no thread is left out.

**Test.** `test_a_starved_catalog_is_awaited_and_a_frozen_one_is_not` fails on 0.7.0, and `Directory.ASlowCatalogIsAwaitedForAsLongAsItsQuorumRuns` fails without the client's half.

**Cost.** While a read is slow, each waiting node sends every voter five small reads a second, and a client greets its nodes every 400 ms. An open can now take 10 s before it fails.

A majority that is silent for 1.4 s still gives `unavailable`. Nothing tells it from a frozen one, which must be reported within 2 s.

`Request.OnlyThreeNodesAreSentAnOpenThatWaitsForABusyCatalog` asserted the false error. It now wants the open to succeed, with three requests in the first 2 s as before, and at most one more.

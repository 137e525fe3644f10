# One-way cuts misled `status`, and stalled ingests

**Found by** a model as tester, with firewall rules that let a node be called but not call.

## `status` called readable scans unreadable

**Cause.** The client already checked a report's unreadable scans for itself, but only if the report showed a node as down that answered the client. Here the reporter reached every node. It was the controller, which counts the copies, that could not call two.

**Fix.** The client also checks if the report has `unaudited` nodes.

**Test.** `Status.CallsNoScanUnreadableThatOnlyTheControllerCannotReach`, which was an expected failure.

**Not covered.** The controller's metrics still count such scans as out of reach, since they have only its view.

## An ingest waited for a node that could call no other

**Cause.** A node opens and seals a writer only once the catalog says that the ingest is pending. It waits a minute for that, so that an ingest outlasts a lost quorum. It cannot tell that outage from its own.

| Option | Why not |
|---|---|
| Wait less | An ingest would fail in an outage that it now outlasts |
| The node judges by the controller's heartbeats | A node that is cut off both ways hears none |
| The client drops any node that is slow to answer | A seal is also slow on a slow disk, which has lost nothing |
| **The client says when it could go on without the node** | Chosen |

**Fix.** Each second's sign of life says whether the ingest could do without the nodes that it waits for. That is so if at least as many have answered, enough are left, and no extent would lose all its copies. A node that hears this six times in a row while it waits for the catalog fails the call, and is dropped like any other. On six nodes an ingest of 4 MB then took 6.2 s in one run, where the tester had seen 25 to 31 s.

**Test.** `Transfer.ANodeWaitsForASilentCatalogOnlyWhileTheIngestNeedsIt`, and `test_an_ingest_soon_goes_on_without_a_node_that_can_call_no_other`, which was an expected failure.

**Cost.** A node that alone takes over six seconds to reach the catalog is left out of that ingest. Two that lose the catalog after data has been sent are still awaited, since they may share an extent. Nodes and clients of 0.7.2 wait as before.

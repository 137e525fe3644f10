# A share did not wait for a node that its draft needed

**Found by** a model as tester, who ran shares while nodes were killed. A draft had begun while one of three nodes was down. A later share started while another node restarted, and failed as `unavailable` in 0.1 s, though an ingest should wait a minute for nodes that it needs. Nothing was lost.

**Cause.** An uploader waits for nodes once it has something to top up. One that cannot open its writers fails at once, and the three tries had no pause between them. A new ingest is given running nodes, but a draft is tied to those that it began with.

**Fix.** An ingest with a draft goes on trying once a second while a node is missing, until a minute after its start. Waiting inside the uploader was rejected: each of the three tries would then take a minute.

**Test.** `test_a_share_waits_for_a_node_that_is_down_as_it_starts`, seen to fail without the fix.

**Cost.** If the nodes stay away, or refuse to open a writer, an ingest with a draft says so up to a minute later.

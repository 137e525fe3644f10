# An ingest waits a minute for a node that can call nobody

**Found by** a model as tester. A voter was restarted on a machine that could not resolve names, or with its clock three days behind. Each small ingest then took 40 to 60 s, until the node had lost its vote and refused tokens. All were stored.

**Cause.** This was read in the code, and not traced. The node answers heartbeats, so it is in the layout. Before it takes data, `IngestWriters::check_pending` asks the catalog about the ingest, and keeps trying for a minute.

**Fix.** None yet. That wait also carries ingests through an election, so it cannot just be shortened. The client could drop a node that is still waiting once the others have confirmed the ingest.

**Test.** `test_an_ingest_goes_on_without_a_voter_that_can_call_nobody`, which is expected to fail.

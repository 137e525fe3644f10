# An ingest waits a minute for a node that can call nobody

**Found by** a model as tester. A voter was restarted on a machine that could not resolve names, or with its clock three days behind. Each small ingest then took 40 to 60 s, until the node had lost its vote and refused tokens. All were stored.

**Cause.** This was read in the code, and not traced. The node answers heartbeats, so it is in the layout. Before it takes data, `IngestWriters::check_pending` asks the catalog about the ingest, and keeps trying for a minute.

**Fix.** A node that has not reached the catalog since its start tells those who choose a layout that it takes no writes. The wait itself also carries ingests through an election, so it stays.

**Test.** `test_an_ingest_goes_on_without_a_voter_that_can_call_nobody`, which failed before.

**Cost.** A restarted node is left out of new ingests for a moment longer, while `status` shows it as `starting`. A node that loses the means to call only after it has started is not covered, and that was not tried.

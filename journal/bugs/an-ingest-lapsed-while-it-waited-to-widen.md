# An ingest was abandoned while it waited for a third node

**Found by** a model as tester, by reading. Three copies were set during an ingest on three nodes, and one node then rebooted for 47 s. The controller abandoned the ingest as silent, with all that it had uploaded.
A file was then read again from its start, and a lazy array in Python failed as `conflict`.

**Cause.** The thread that renews an ingest belonged to an uploader. The client repeats `ingest.widen` for up to 40 s between two uploaders, and an ingest is abandoned after 30 s.

**Fix.** The ingest is renewed during that wait too.

**Test.** `test_an_ingest_that_waits_for_a_third_node_is_not_abandoned`, which fails without the fix.

**Cost.** Each ingest starts one more thread, which ends with that call. We did not measure it.

**Wrong guess.** We expected a gzipped file to fail, since we took it for a source that cannot be read twice. It succeeded, and only the node's log showed the bug.

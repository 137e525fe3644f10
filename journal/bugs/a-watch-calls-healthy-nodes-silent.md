# A gateway's watch called healthy nodes silent

**Found by** a model as tester, in the unreleased fix for [late failures](a-damaged-scan-fails-late.md). After 20 to 32 s of watching a healthy cluster, the route `watch` answered `unavailable`. Downloads and Python's indexing hold the same watch.

**Cause.** A lane of the gateway learnt a token only when it ran a job. A watch on a lane that had run none connected without a token, and the nodes closed its connections every 10 s. A node that hangs up twice with no work in between is given up at once.

**Fix.** `read_host_for` gives the lane the user's token before anything connects.

**Test.** `test_a_long_watch_of_healthy_nodes_finds_no_outage`, which failed without the fix.

**Cost.** None that was measured. The test takes 25 s, since the nodes' 10 s are fixed.

The first guess was that Python's growing `waited_ms` left the nodes no time to answer, but the watch failed without it too.

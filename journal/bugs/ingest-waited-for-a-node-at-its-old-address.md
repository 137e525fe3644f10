# An ingest waited for a node at its old address

**Found by** a model, as tester, on 0.7.1. In a load that restarted nodes and changed their addresses, an ingest of a few MB took 150 s, though `status --check` passed between the faults.
With three nodes and three copies, one change of address made an ingest take 74 s. A restart at the same address left it at 17 s.

**Cause.** An uploader took the nodes' addresses once. A node that came back at another address never answered it, so it waited its full minute for that node, and only then started again with a new roster.
By the code, a source that cannot be read twice would have failed instead. That was not tried.

**Fix.** While a node has failed and not answered since, the thread that renews the ingest gives the uploader the client's recent roster.

**Test.** `test_an_ingest_follows_a_node_that_it_needs_to_a_new_address`, which fails on 0.7.1. The ingest above took 22 s with the fix.

**Cost.** A client reads the roster once in 5 s while one of its ingests misses a node. Each call to a node takes one more lock.

**A wrong guess.** The tester expected a gzipped NRRD to fail outright. It is read again from its file, so it only lost the minute too.

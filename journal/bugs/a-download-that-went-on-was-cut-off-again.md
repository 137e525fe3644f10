# A download that went on at the edge of a slab was cut off by slow disks

**Found by** a model as tester, from reading, before the change that caused it was released. Behind nginx, a healthy download whose `skip` ended with a slab got its headers and no byte, when the next slab took 3 s.

**Cause.** A download shows that it lives by sending bytes that it has held back. This one had begun its answer with none at hand, so nginx took it for frozen.

**Fix.** The answer begins only once 256 bytes are at hand, or all. Until then nginx's repeat waits patiently, and Python gets its line feeds. The first piece now also carries its slab's lease, so that a reader who stalls there can be cut off when memory is short.

**Test.** `test_a_download_that_goes_on_at_the_edge_of_a_slab_outlasts_slow_disks`, which was seen to fail without the fix. Two earlier drafts passed without it: one counted on a cache that the download did not use, and one ended the slow spell too soon.

**Cost.** None that was measured.

**A flaky test beside it.** `test_a_download_outlasts_its_gateway` failed once in 40 runs, when nginx had a connection to both gateways, probably for the client's probe of `/healthz`. The tests now wait up to 0.7 s for only one to be busy.

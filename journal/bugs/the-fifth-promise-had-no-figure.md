# The fifth promise had no test and no figure

**Found by** a model that read the documents. On 0.4.1 a slow link had raised the others' p99 by half, and that row was deleted without measuring again. A trial on 0.6.0 gave 1.53 times, on a machine whose own noise was greater.

**Cause.** The benchmark's slow viewers only read slowly, so nothing measured a link that drops packets, and no run was by turns on quiet cores.

**Fix.** `benchmarks/isolation.py` does that. The promise holds: [the worst rise in six rounds was 9%](../../docs/performance.md#beside-slow-clients). No code needed to change. Clients behind a gateway were not measured.

**Test.** `test_stalled_clients_raise_the_others_longest_wait_by_at_most_a_fifth`. Disks of 100 ms set the wait, so that a busy machine does not. It has not been seen to fail on a planted bug.

**Cost.** About 15 s of the timed tests.

The test's first form failed, with waits of 300 ms against 100, and we suspected the stalled clients. But waits rose without them too. We then slowed the scrub, asked for one slice at a time, and let the nodes first fill the stalled sockets, all at once. Every wait was 101 ms after that. So we do not know how much each of the three mattered.

# A repeated share waited for a hung node again and again

**Found by** a model as tester, before any release had the fault. With one of four nodes frozen, a repeated share of a 128 MB scan had not
ended after 100 s. The client of 0.7.0 took 3 s.

**Cause.** [The check for rot](repeated-shares-store-nothing.md) reads in runs of 16 extents a node, and each run waited for every holder.

**Fix.** `scan.copies` names the holders that were silent, and the next run leaves them out. The others still read all their copies, and
the verdict asks every holder again. A node of 0.7.0 names none, so there the reads end with the first run that is not whole.

**Test.** `test_a_repeated_share_does_not_wait_for_a_hung_holder_in_each_run_of_reads`. Seen to fail without the fix.

**Cost.** A holder that misses one run does not read the rest of its copies.

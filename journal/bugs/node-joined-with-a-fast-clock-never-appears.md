# A node that joined with a fast clock never appeared

**Found by** a model as tester. A machine's clock was two days ahead at `join`, and was then set. Its node ran and logged no error, but `status` never listed it. Only the voters' `etcd.log` said why.

**Cause.** Its certificate was valid from the day before the joiner's own date, so the voters refused it.

**Fix.** A node's certificate has the dates of the cluster's authority, and the joiner's clock plays no part.

**Test.** `test_a_nodes_certificate_does_not_go_by_the_clock_at_its_join`, which failed before. On a shifted clock the node now appeared in under a second.

**Cost.** None. A node that an earlier release joined in this way needs its `join` repeated.

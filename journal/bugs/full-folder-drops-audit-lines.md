# A full folder dropped audit lines without a word

**Found by** a model as tester. Up to 19 of 60 confirmed purges were in no log, and `status` showed nothing.

**Cause.** The logging library swallowed failed writes, and its buffer could drop one thread's line in another's flush.

**Fix.** The log has no buffer and returns its errors. A node that cannot log a change answers `unavailable`, so that the client
asks another. Revocations and recovery go ahead, and `status` warns.

**Test.** `test_a_node_that_cannot_log_makes_no_change_but_revokes`.

**Cost.** No scan can be changed while every log is full.

**Still open.** A model as reviewer compared the manual with the promise that every change is logged. A revocation, a drain or a recovery
that goes ahead on a full log never gets its line. Refusing those would leave a stolen token valid, or the cluster closed, until someone
makes room. `test_a_revocation_is_logged_though_the_log_was_full` shows it, and is marked as expected to fail.

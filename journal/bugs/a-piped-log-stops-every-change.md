# A log that is a pipe stopped every change

**Found by** the test suite, before any release had it. `test_a_controller_whose_log_hangs_resigns_and_holds_up_no_command` makes each `node.log` a pipe, and its first ingest failed after 90 s as "abandoned". A container that links the log to its output would have done the same.

**Cause.** The fix that syncs a change's audit line took `EINVAL` from `fdatasync` for a failed disk. That is how Linux says that a pipe has nothing to sync.

**Fix.** That error is no failure. Every other still refuses the change.

**Test.** That same test.

**A wrong guess.** The message pointed at the new step before an ingest's commit. The duration, three times the 30 s after which an ingest lapses, pointed at the commit itself.

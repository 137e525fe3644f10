# A client's own work counted as a stall

**Found by** a model as tester. Beside a frozen node, seven huge slabs failed as `overloaded` after 30 s.

**Cause.** Time counted against a job while any ask was open, even one that a hedge had answered.

**Fix.** It counts only while the job lacks extents and has no work of its own.

**Test.** `Gather.LongWorkOfItsOwnBesideAFrozenNodeFailsNoJob`. It was not run without the fix; the tester's script failed before it and passed after.

**Cost.** None that was measured.

# The C++ library threw, or ended its host, without threads

**Found by** a model as tester. A review of the fixes for shortages left it as a lead, and a test then showed `connect` throwing.

**Cause.** The fixes of 0.7.0 covered reads. A network thread, an ingest's renewer, timer, checkpointer and mender, and an export's writer were still started with no check. The mender is started from another thread, where the exception would have ended the program.

**Fix.** Each uses `try_start_thread`. The call fails as `overloaded`, the mender is tried again later, and a timer that cannot run counts as expired.

**Test.** `ClientWithoutThreads.EachCallEndsWithAResultAndWorksAfterwards` threw without the fix. It starves whole calls, so it reaches only the first thread of each; the others were found by searching for `start_thread`.

**Cost.** None that was measured.

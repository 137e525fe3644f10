# Any answered open put off a gateway's news of an outage

**Found by** a model as tester. With one node cut off and another deaf, two panes' requests for one name failed after 2.9 s, where the first had failed after 1.45 s. It was seen once, and three frozen nodes or a frozen catalog did not repeat it.

**Cause.** Found by reading, so its link to that one failure is a guess. The [excuse for opens that queue](queued-opens-are-called-an-outage.md) moved every waiting request's deadline at each answered open, even with all 32 threads free. A request whose own open kept failing could be held for up to 30 s.

**Fix.** `OpenQueueClock` moves the time on only when an open gets its turn after an answer that it waited behind. We first meant to ask the pool for its backlog. But the pool also runs other calls, and the turn itself says what we want to know.

**Test.** `OpenQueueClock.AnswersThatNobodyWaitedBehindPutOffNoError`, which failed with the old rule put into the new class. No system test shows it, since we found no way to hold up one name's open alone.

**Cost.** None that was measured.

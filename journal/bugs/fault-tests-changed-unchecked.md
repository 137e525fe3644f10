# Fault tests were changed with no independent check

**Found by** a model as tester, reading the history. Another model, which wrote none of the code or tests, reviewed each change.

**Cause.** The author of a change also decided whether the test that it broke was wrong.

| Commit | Change | Verdict and fix |
|---|---|---|
| 110cea96 | `shared_link.py` timed two slices as one request, and stopped printing each late or false failure | Weaker. A commit about documents had undone part of 441635b4, it seems by accident. A late failure of the second slice could hide behind the first. The file is restored |
| b825ee07 | The story of a dead disk got a second scan, to meet its limit | The workload was changed to pass. With one scan, repair takes 46 s where the limit was 33.5 s. Ten nodes share the 335 extents, but one takes 81, so that limit had held by the luck of the draw. No promise gives it. `Moves.ADeadDiskWithOneScanIsRefilledByManyNodesAtOnce` brings back the single scan, asks for five takers or more, and limits the time by the busiest one's part |
| b825ee07 | The story of a spare copy no longer silences two of three voters | Right. With no quorum nothing can change the layout, so the story would show nothing |
| 9b77aab1 | The expected failure for a crowd on a half-busy cluster became a passing test in another simulator | Right. The old simulator has no loans. The crowd lasts 0.6 s in place of 3, but the limits fell from 1,000 ms to 400, and to 100 at its end. With spreading off, the test gives 551 and 566 ms, so it can fail |
| b9e0020a | `ARushIsWaitedOutByAClientThatItHasAlreadyDelayed` was deleted | Right. It had the client wait 5 s for nodes that gave no sign of life, against the promise of 2 s. `QueuedHandshakesAreWaitedOutWithoutMoreOfThem` has the same delays for nodes that say they are busy, and allows a third of the dials |
| b9e0020a | The expected failure for a first client after a slow open now tells the client its round trip | Right. A real open measures it, and the new test covers 50 to 450 ms, which includes the old case |
| b9e0020a | Five other expected failures became plain assertions, and a path that drops packets must fail in 2 s in place of 20 | As strict, or stricter |
| b9e0020a | A call's absent number is zero, and no longer an error | It follows a change to the protocol, which rolling upgrades need. A value of the wrong type is still refused |
| 097f66d9 | The expected failure for a removal by 0.3.0 became a test that a removed scan **is** shown, if its name had an abandoned ingest | Wrong: it asserted the half of the bug that remains. That half is again an expected failure, `KnownIssues.ARemovalOfRelease03HoldsThoughItsNameHadAnAbandonedIngest` |
| 097f66d9 | The expected failure for a fast clock passes | Right. The question is the same |
| 781018c9 | The expected failure for two forgotten voters passes, because the test now runs `catalog found` | The question changed: it had been whether scans open with no such step. `test_a_running_member_does_not_wait_for_two_retired_voters_of_three` is back as an expected failure, beside the test of the manual's step |
| 781018c9 | Two expected failures for unasked foundings pass | Right. The file and the token that could found a cluster no longer can, and the tests still try both |

**Cost.** The restored system test waits 15 s, beside other tests.

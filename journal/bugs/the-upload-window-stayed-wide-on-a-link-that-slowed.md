# The upload window stayed wide on a link that had slowed

**Found by** a model as tester, before the release. A client cut a few long curves on a fast link to eight nodes, and its uplink then fell to 1 Mbit/s with a short queue. Its next 3, 4 and at least 6 reformats failed as `unavailable` in three runs. A client that began on the slow link had no failure.

**Cause.** The window shrank only for an upload that was confirmed late. One that was wide enough to lose most of its uploads was hardly narrowed, and each new request sent as much again.

**Fix.** An upload that is never confirmed takes its bytes off the window too.

**Test.** `UploadWindow.ShrinksWhenALinkThatWasFastLosesItsUploads`, which fails without the fix. In two runs on real nodes, 1 and 2 reformats failed.

**Cost.** A node that freezes during an upload narrows the window by one order, until the next round widens it.

**Still open.** The first requests after such a fall can still fail, since the link then passes nothing for some nodes for 1.5 s. At 2 and 5 Mbit/s none did.

**Tried for that.** Two changes passed `KnownIssues.NoNodeIsGivenUpJustAfterAFastUplinkHasSlowed`, and neither was kept. These are simulated reformats on 16 nodes, 50 ms away, after a pause of 3 s.

| The window | Fast link | With one frozen node | After the fall |
|---|---|---|---|
| As it is | 54 ms | 143 ms | Fails |
| Starts again after an idle second, as TCP's does | 260 ms | 1,564 ms | Served, but fails if there was no pause |
| Is never over 128 KiB | 312 ms | 417 ms | Served, but fails at 200 ms away |

At 200 ms away, the first took 2.9 s beside a frozen node and the second 1.2 s on a fast link, against 0.5 and 0.2 s. Each leaves a case of the fault, and makes ordinary long curves five or six times as slow.

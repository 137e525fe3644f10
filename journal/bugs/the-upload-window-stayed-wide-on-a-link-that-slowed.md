# The upload window stayed wide on a link that had slowed

**Found by** a model as tester, before the release. A client cut a few long curves on a fast link to eight nodes, and its uplink then fell to 1 Mbit/s with a short queue. Its next 3, 4 and at least 6 reformats failed as `unavailable` in three runs. A client that began on the slow link had no failure.

**Cause.** The window shrank only for an upload that was confirmed late. One that was wide enough to lose most of its uploads was hardly narrowed, and each new request sent as much again.

**Fix.** An upload that is never confirmed takes its bytes off the window too.

**Test.** `UploadWindow.ShrinksWhenALinkThatWasFastLosesItsUploads`, which fails without the fix. In two runs on real nodes, 1 and 2 reformats failed.

**Cost.** A node that freezes during an upload narrows the window by one order, until the next round widens it.

**Still open.** The first requests after such a fall can still fail, since the link then passes nothing for some nodes for 1.5 s. At 2 and 5 Mbit/s none did.

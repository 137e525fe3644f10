# Two scrubs of one record could be nearly two periods apart

**Found by** a model acting as a tester. With a period of 70 s, about a quarter of 30 rotten records were unfound after 80 s.

**Cause.** Each pass had a new random order, so a record could be first in one and last in the next. The order was random because a restart forgot the pass. The rest between passes also lasted at least 30 s, whatever the period.

**Fix.** Every pass goes round the segments in one order, and takes in the versions that arrive ahead of it. Every five minutes it saves its place in `scrub.json`, and sets its pace by what the node then holds. The rest ends when the period does.

**Test.** `Scrub.KeepsItsOrderAndItsPlaceOverARestart` failed before the fix.

**Cost.** One small synced write every five minutes of a pass.

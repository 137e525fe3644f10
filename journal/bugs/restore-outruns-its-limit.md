# A restore outran its limit

**Found by** a model as tester. Beside a viewer, eight scans went into three nodes at 10 to 11 MB/s, where the limit is 8.

**Cause.** The throttle cut its queue down to the five seconds for which it expected viewing to last.

**Fix.** It keeps the whole debt. A waiting thread looks again when those seconds end, and goes on early only if the viewing has
stopped.

**Test.** `Throttle.WorkThatWaitsLongerThanAViewersPauseStillWaits`.

**Cost.** None.

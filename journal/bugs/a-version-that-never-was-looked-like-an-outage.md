# A version that never was looked like an outage

**Found by** a model as tester. `slice_async` with an `expected_version` above the current one failed as `unavailable`, which asks to be tried again. `slice` gave `conflict`, as the header says.

**Cause.** The expected version also serves as the request's `min_version`, so that the catalog is read. An older answer then counted as a catalog that had gone back.

**Fix.** The request fails as `conflict`, unless this client has itself shown a newer version than the catalog has.

**Test.** `Mistakes.AVersionThatNeverWasIsAConflict` failed without the fix.

**Cost.** None that was measured.

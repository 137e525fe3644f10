# A Series Number picked its localiser

**Found by** a model as tester, as a lead. In a folder whose only series has the number 1, and a localiser among its images, `--series 1`
stored the localiser.

**Cause.** The volumes of a folder's only series also count from 1, and that meaning won.

**Fix.** A count that is also the Series Number gives way if it would pick a localiser or a single image beside a volume. `1.1` and the id
still pick it.

**Test.** `HeededFields.ASeriesNumberDoesNotPickItsLocaliser`. Seen to fail without the fix.

**Cost.** None.

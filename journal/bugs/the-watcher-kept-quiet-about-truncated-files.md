# The watcher kept quiet about truncated files

**Found by** a model as tester. With `import --watch`, a series with one truncated image, or a truncated NRRD, was never stored, and nothing was ever printed about it. A series with a gap was called `waiting`, and never `failed`. With `--incomplete-s 0` all three were reported.

**Cause.** The watcher reports each thing once, and told them apart by their messages. The `waiting` outcome, which is printed only if its series is known, has the same message as the failure that follows it.

**Fix.** A wait and a failure count as different reports.

**Test.** `test_what_stays_incomplete_is_reported_when_the_wait_ends`, which failed without the fix.

**Cost.** One more line in the log for each series that stays incomplete.

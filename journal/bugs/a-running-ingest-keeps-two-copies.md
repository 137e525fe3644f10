# A running ingest kept two copies

**Found by** a model as tester. All 685 extents had two copies at an acknowledgement 5 s after `--copies 3`.

**Cause.** The setting was read only at the start.

**Fix.** The layout is widened before the commit, which refuses too few copies. See [the rule](../widening-before-the-commit.md).

**Test.** `test_a_running_ingest_gets_the_third_copy_that_is_set_meanwhile`. Seen to fail without the fix.

**Cost.** A client of 0.6.0 that meets that refusal starts again, or fails if its source cannot be read twice.

# An absent source discarded all shares

**Found by** a model as tester. One share's mount was away at its end. The whole draft went without a word, and its retry exited with 0.

**Cause.** Any failed `stat` gave the stamp 0, which counted as a change.

**Fix.** A file that is missing or cannot be looked at fails the run and keeps the draft. A real change still discards it, and the error
says so. See [the rule](../checked-reads.md).

**Test.** `test_a_source_that_is_away_when_a_share_ends_costs_no_other_share` and `FailedLooks.ASourceThatIsAwayAtTheEndIsNotCalledChanged`.
Seen to fail without the fix.

**Cost.** The draft of a source that was really deleted stays for its day.

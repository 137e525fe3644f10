# The test of a tab that is shown again raced with the page's probe

**Found by** a whole run of the checks on a busy machine: `test_a_tab_that_is_shown_again_raises_no_alarm` saw `stale`.

**Cause.** The test was wrong. It moved the page's clock on by a minute at any moment. If a probe was under way just then, the page rightly saw one that had gone unanswered for a minute.

**Fix.** The clock jumps just after the latest probe has been answered. The assertion is the same.

**Test.** That one. The cause was found by reading; the race was not forced.

**Cost.** The test waits up to a second longer.

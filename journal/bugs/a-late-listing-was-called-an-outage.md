# A listing that was asked for long ago was called an outage

**Found by** a model as tester. With an `asked_at` 10 s old, `list`, `drafts` and `protect` failed as `unavailable` on a healthy cluster. `open` and `slice` worked.

**Cause.** These calls start no attempt later than 10 s after `asked_at`, and that held for the first attempt too.

**Fix.** A request may also start attempts in its first second in the library, which is the time that a late read gets.

**Test.** `Mistakes.ACallThatWasAskedForLongAgoIsStillTried` failed without the fix.

**Cost.** In an outage, such a call now fails after it has tried, and not at once.

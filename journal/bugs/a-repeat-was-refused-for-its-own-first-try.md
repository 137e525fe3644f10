# Behind nginx, slow statistics were refused for their own first tries

**Found by** a model as tester, before the change that caused it was released. With two healthy gateways and slow disks, four of six statistics of one token got 429 after 2.2 s, though each gateway takes four.

**Cause.** nginx now repeats statistics that are silent for 2.1 s. The repeat arrives at once, but the gateway needs up to 0.4 s to see that the first try's caller has left. Until then both want a turn.

**Fix.** Statistics wait up to 1 s for a turn.

**Test.** `test_a_repeat_is_not_refused_for_the_try_that_it_replaces`, which was seen to fail without the fix.

**Cost.** A gateway that really is taking too many statistics says so 1 s later.

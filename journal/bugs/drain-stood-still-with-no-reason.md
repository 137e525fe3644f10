# `drain` stood still with no reason given

**Found by** a model as tester. It was a lead: another holder was down for maintenance.

**Cause.** A scan does not move while one of its holders is down and not lost, and the command knew no such obstacle.

**Fix.** It names the nodes that are down, and says which are in maintenance.

**Test.** `test_a_drain_says_that_it_waits_for_a_holder_in_maintenance`, which fails on 0.7.0.

**Cost.** None.

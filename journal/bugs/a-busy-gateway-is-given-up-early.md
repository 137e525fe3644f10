# A busy gateway was given up after 20 s

**Found by** a model as tester. Two of six calls of `stats` failed, though the manual promises 60 s.

**Cause.** The constant was 20.

**Fix.** It is 60.

**Test.** `test_a_busy_gateway_is_awaited_for_a_minute`.

**Cost.** None that was measured.

# One bad gateway behind nginx hung or failed requests

**Found by** a model as tester. Requests stood still for 20 to 60 s beside a frozen gateway, and 12 of 17 failed beside one that had lost the nodes.

**Cause.** Python took nginx's handshakes, and the other gateway's answers, for signs of life. A gateway never said that it was cut off.

**Fix.** A handshake only excuses the time that it took. Behind a proxy, Python repeats a request that has been silent for 1.5 s, and takes the first answer. A gateway whose knocks reach no node answers 502 to a proxy that asks for that. Retrying every 503 was rejected: one scan's outage would take 4 s, and mark every gateway as down.

**Test.** `test_gateway_failover.py`. In the tester's scripts the longest call now takes 1.9 s, and none of 176 slices fails.

**Cost.** Behind a proxy, a slow slice or box is asked for twice.

Other HTTP clients, and Python's downloads and statistics, still wait for a request that a gateway took before it froze. A short `proxy_read_timeout` would cut off slow slabs. The test's `http` case is expected to fail.

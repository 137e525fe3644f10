# One bad gateway behind nginx hung or failed requests

**Found by** a model as tester. Requests stood still for 20 to 60 s beside a frozen gateway, and 12 of 17 failed beside one that had lost the nodes.

**Cause.** Python took nginx's handshakes, and the other gateway's answers, for signs of life. A gateway never said that it was cut off.

**Fix.** A handshake only excuses the time that it took. Behind a proxy, Python repeats a request that has been silent for 1.5 s, and takes the first answer. A gateway whose knocks reach no node answers 502 to a proxy that asks for that. Retrying every 503 was rejected: one scan's outage would take 4 s, and mark every gateway as down.

**Test.** `test_gateway_failover.py`. In the tester's scripts the longest call now takes 1.9 s, and none of 176 slices fails.

**Cost.** Behind a proxy, a slow slice or box is asked for twice.

Plain HTTP still waited 60 s for a request that a gateway had taken before it froze. A short `proxy_read_timeout` alone would cut off slow slabs, so the manual's block now has two stages: 2.1 s, and then the same request again with patience. The `http` case of the test had been an expected failure, and passes.

nginx counts each timeout against the gateway, so two slow slabs could leave it with none. Each gateway is therefore listed again as a backup that is never counted out. `test_slow_answers_on_every_gateway_fail_no_request` guards that. A GET that takes over 2.1 s now takes that much longer.

Signs of life from the gateway were weighed. nginx 1.22 takes an interim status for the answer, and as we recall its timer does not restart while a header trickles in; we tried neither. Downloads, statistics and POSTs still wait, since their work is long or cannot be sent to an error page.

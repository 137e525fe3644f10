# One bad gateway behind nginx hung or failed requests

**Found by** a model as tester. Requests stood still for 20 to 60 s beside a frozen gateway, and 12 of 17 failed beside one that had lost the nodes.

**Cause.** Python took nginx's handshakes, and the other gateway's answers, for signs of life. A gateway never said that it was cut off.

**Fix.** A handshake only excuses the time that it took. Behind a proxy, Python repeats a request that has been silent for 1.5 s, and takes the first answer. A gateway whose knocks reach no node answers 502 to a proxy that asks for that. Retrying every 503 was rejected: one scan's outage would take 4 s, and mark every gateway as down.

**Test.** `test_gateway_failover.py`. In the tester's scripts the longest call now takes 1.9 s, and none of 176 slices fails.

**Cost.** Behind a proxy, a slow slice or box is asked for twice.

Plain HTTP still waited 60 s for a request that a gateway had taken before it froze. A short `proxy_read_timeout` alone would cut off slow slabs, so the manual's block now has two stages: 2.1 s, and then the same request again with patience. The `http` case of the test had been an expected failure, and passes.

nginx counts each timeout against the gateway, so two slow slabs could leave it with none. Each gateway is therefore listed again as a backup that is never counted out. `test_slow_answers_on_every_gateway_fail_no_request` guards that. A GET that takes over 2.1 s now takes that much longer.

Signs of life from the gateway were weighed. nginx 1.22 takes an interim status for the answer, and as we recall its timer does not restart while a header trickles in; we tried neither. Downloads, statistics and POSTs went on waiting until [signs of life](../signs-of-life.md) came in the body.

## A gateway that has just lost the nodes

**Found by** a model as tester: a request within 2 s of the loss failed, though the other gateway was sound. A model then found by reading that a gateway which started while it was cut off was never passed over.

**Cause.** The request gave up after 1.5 s with 503, which nginx does not repeat, and the knocks' proof came up to half a second later. A gateway with no roster knocked nowhere.

**Fix.** A request that fails while a knock is overdue waits for the proof or for an answer, and is told 502 in the first case. A real outage would then take twice as long, once at each gateway. So a new request also waits for a proof that is nearly there, and knocks come twice as often, which brings the proof within 1.75 s. A gateway with no roster knocks at its seeds.

A shorter proof was rejected, since a gateway that wrongly calls itself cut off refuses every request.

**Test.** `test_a_request_whose_gateway_has_just_lost_the_nodes_goes_on_through_another`, which had been an expected failure, `test_a_gateway_that_has_never_reached_a_node_is_passed_over`, and `test_an_outage_is_told_in_time_though_each_gateway_is_asked`.

**Cost.** Behind such a proxy, an outage of all nodes is told after up to 1.75 s, and not 1.5 s.

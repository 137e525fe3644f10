# A gateway that was passed over never found nodes that had moved

**Found by** a model as tester, from a lead. All three nodes moved to addresses that the gateway's seeds named. A gateway with no open scan then answered 502 to every request with `Microtome-Failover`, and served the same requests without that header.

**Cause.** It knocks only at the addresses in its roster, and reads the roster only while it checks a caller's token. The 502 came before that check. A gateway with an open scan was spared, since it polls with that reader's token, and so our first try did not show the bug.

**Fix.** It still answers 502 at once, and checks the request's token in the background, within the usual limit on requests.

**Test.** `test_a_gateway_that_asks_to_be_passed_over_finds_the_nodes_at_new_addresses`, which fails without the fix.

**Cost.** A gateway that is cut off keeps trying its seeds while requests with tokens come. `/healthz` and the viewer's WebSocket bring no token in their headers, so they alone do not start that.

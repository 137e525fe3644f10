# A viewer stayed on a gateway that had lost the nodes

**Found by** a model as tester, on 0.7.0. One of two gateways behind the manual's nginx was cut off from the nodes. Its viewer showed a preview and "Not confirmed" for the 20 s that it was watched, though the other gateway was sound.

**Cause.** The gateway asked to be passed over only for new requests. It went on answering the pings of open WebSockets, so no viewer opened another.

**Fix.** It closes each WebSocket that came with `Microtome-Failover`, at its next message or within a second. In the same case, Firefox was current again 2.3 s after the cut.

**Test.** `test_a_gateway_that_loses_the_nodes_ends_the_websockets_that_a_proxy_can_move`, which fails on 0.7.0.

**Cost.** In an outage of the whole cluster, such viewers are disconnected too, and try again every second or two.

**Still open.** A request that reaches the gateway in the 2 s before it knows of the cut can fail as `unavailable`, though another gateway is sound. Passing that request on would double the time to report a real outage. `test_a_request_whose_gateway_has_just_lost_the_nodes_goes_on_through_another` is expected to fail.

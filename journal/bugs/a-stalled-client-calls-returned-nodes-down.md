# A stalled client called nodes down that had returned

**Found by** a model as tester. It came up while tracing a revoked token's false error, and was shown in simulation only.

**Cause.** A client that last found both holders dead dials them again for a request. If it then stalled for 2 s, the request's time was over before it had finished a handshake. Only nodes that it had never met got more time after a stall.

**Fix.** The same rule now covers a node that was down: after a stall, an attempt to connect that has not ended gets a second. A dead node refuses at once, so it is reported as before.

**Test.** `Peers.ANodeThatHasReturnedIsHeardOutAfterTheClientStalls` was an expected failure.

**Cost.** After a stall of its own, a client reports a node that was down, and is now cut off, up to a second later.

# A slice never ended when the path dropped large packets

This is the state at 0.4.1. [Busy or far is not dead](../busy-is-not-dead.md) says what became of its open cases and their tests.

**Found by** a model, as tester. The path from both holders dropped packets above its MTU, as a wrongly set tunnel does. Slices and exports ran for the whole 90 s that were watched, and so did a node's fetch for repair.

**Cause.** A connection fell silent at its first tile. The client dialled again, the node answered the hello, and the extents were asked for again. So the node was never out of reach for 1.5 s.
The limit of 20 s without an answer began afresh whenever the request's holders left or came back into reach, or it had no ask out.

**First fix, in 0.4.0.** A request adds up the time for which it has had asks out or has lacked a holder. Only answers, or a part of a frame of them, set that back. At 20 s it fails as `overloaded`.
The tester then saw requests fail after 21 to 101 s, since a request's wait for its turn does not count.

**Second fix.** The holders are not out of reach, so the request should not fail at all. If a connection that replaced a silent one falls silent too before it has brought 16 KiB,
the next is opened with `TCP_MAXSEG` at 1,024 bytes. That binds the node too, so it works with nodes of any release. No rule for giving up has changed.

On five real nodes, with packets over 1,400 or 1,500 bytes dropped from two of them or from all, a command, Python and the gateway each got their slice in 1.1 s or less. An export of 25 MB took 1.6 to 6.4 s. Each case ran once.

**Tests.** `Gather.APathThatDropsLargePacketsServesJobsWithinTwoSeconds`, `Gather.ConnectionsThatDieAfterSomeWorkAreReplacedWithFullPackets`, `Link.OnlyANarrowConnectionAsksTheNodeForSmallPackets` and `Gather.JobsEndThoughTheirHoldersAnswerOnlyOnNewConnections`.

**Cost.** Two outages with almost no work between them also lead to small packets, until that connection ends. With every connection forced to them, an export of 600 MB over loopback with an MTU of 1,500 took 0.78 to 0.88 s, against 0.63 to 0.87 s (four warm runs each).
A lossy link seldom meets the rule: ten looks at the sockets of `shared_link.py`, at 10 and 100 Mbit/s, found no such connection. In six runs at 10 Mbit/s beside 0.4.0, on three overloaded cores, 11 of 548 requests were refused with no node frozen, against 9 of 635.

**What failed.** At first only whole frames set the 20 s back. `Gather.ASlowLinkIsNeverUnavailable` refused that: at 1 Mbit/s a frame can take over 20 s, and the fault had been hiding it.

**Still open.** A path may drop even these packets, or lie beyond a TCP proxy, which does not pass the size on. With packets over 900 bytes dropped, new commands were told `unavailable` in 1.5 s, and a client that was open got `overloaded` after 22 s.
For 2 s such a path sounds like a lossy link, on which healthy nodes must not be given up. `Gather.APathThatDropsEvenSmallPacketsIsUnavailableInTime` is expected to fail.

**Calls are open too.** Another model, as tester, found that a new client of 44 nodes opens no scan behind such a path, probably because the roster needs a large packet. That is a timely `unavailable`. With 9 nodes, `ls` and `status` fail so after 10.7 s, as in 0.4.0.
No fix was built. A call cannot in general be sent twice, and an open has little time to find one connection silent and make another. Small packets for every call would tax every ingest. `Link.CallsFallBackToSmallPacketsToo` is expected to fail.

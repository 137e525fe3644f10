# A rush of handshakes put off the news that there was no quorum

**Found by** `tests/promises/run.py --seed 77103 --outages --nodes 9 --racks 3 --copies 3 --tls`, on four busy cores. While the nodes restarted, opens failed
as `unavailable` after up to 3.6 s. In 20 further runs, five of the ten with TLS had late failures, and none of the ten without.

**Cause.** We traced each turn of `hedge` in the late opens. The client was not held up, and its round trips were under 50 ms, so neither of those allowances was to blame.
Nodes that start together make many handshakes, and say in their pongs that there is a rush. Each such pong moved the open's deadline to 1.5 s later.
That went on after a node had answered that there was no quorum, which in 54 of 56 late calls came within 2 s.

**Fix.** A rush explains silence only. Once a node has given an excuse, and every node that was asked has shown that it runs, the request has its ordinary deadline
(`Rush.DoesNotPutOffTheNewsThatThereIsNoQuorum`). Stopping at the first excuse would be simpler, but one node that is cut off could then fail a client whose other handshakes were still queued.

| Power cuts only, with TLS | Cuts | Opens and commands over 2 s | The latest | Load average on 32 cores |
|---|---|---|---|---|
| Before (seed 88203) | 3 | 8 | 3.7 s | About 130 |
| After (seed 88207) | 3 | 12 | 2.3 s | About 170 |

These are single runs, and not by turns. The first also had one HTTP slice that reported its missing holders after 4.9 s, which we did not trace.

**What remains.** The fix shortens the late failures and does not end them. A node takes 1.6 to 1.9 s to give its excuse, counted from when it gets the request,
and a node that is starting gets it late. Until that excuse, a rush is still waited for.

[A later fix](a-restart-with-tls-put-off-an-open.md) ends that wait when the nodes have just started.

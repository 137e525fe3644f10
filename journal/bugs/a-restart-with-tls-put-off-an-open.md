# A restart with TLS put off an open's error

**Found by** the promise checker, which a model wrote. While nodes restarted with TLS on busy cores, opens failed as `unavailable` after 2.3 s.

**Cause.** We had guessed at a node that begins a handshake and falls silent. That was wrong. We traced each turn of the late opens on real nodes, and every node that they had asked was connected and answering.
Nodes that start together queue for each other's handshakes, and say in their pongs that there is a rush. The open then waited for [a node's own excuse](a-rush-put-off-a-refusal.md), which takes 1.6 to 2 s from when that node gets the request.

**Fix.** A node that has yet to register says in its hello whether it is `shut_out`. It is if an attempt has failed, or if it runs a voter and has seen no quorum. Such a node reads the catalog directly, so no queue of handshakes is in its way.
The client takes that for the excuse, provided that every node that it has asked has answered and none hears a controller. A node that has registered never says it, so the rule cannot touch a cluster in which no node is starting.

Nine nodes and two to four busy loops shared two cores, and twelve threads opened a scan from a third core while all nodes were killed and started. The table counts the opens that reached a node and failed.

| Rule | Restarts | Failed | Over 2 s | The latest |
|---|---|---|---|---|
| None | 22 | 226 | 22 | 2.58 s |
| Only a failed attempt counts | 20 | 253 | 4 | 2.11 s |
| The fix | 10 | 126 | 0 | 1.63 s |

The first attempt takes up to 2 s to fail, which is why it was not enough. Six healthy nodes on one core were also restarted one at a time, all but etcd's leader, under 100 and 300 clients that kept connecting. None of 5,942 opens failed, though most took over 2 s.

**Test.** `Rush.OfAFullRestartDoesNotPutOffTheNewsThatThereIsNoQuorum` fails without the fix, after 2.7 to 3.2 s. `Rush.IsWaitedOutUnlessANodeIsShutOutAndNoOtherMayServe` guards the rule's limits.

**Cost.** Some opens that a restarting cluster served after 2 to 3 s now fail at 1.6 s, as they do without TLS. Without the rule, 43 were served so late. A node that is starting gets a hello every 400 ms from each waiting open.

**Still open.** A client that shares the starved cores adds the time for which it was held up, and failed after up to 2.6 s with the first rule.
A node that does fall silent in a handshake is still awaited for up to 1.5 s after its last word, and `KnownIssues.AnOpenFailsInTimeThoughAHandshakeHadBegun` is expected to fail.
We tried waiting only until a queue's next word was due. That passed the test, but broke `Rush.IsWaitedOutWhileANodeThatMayHaveAQuorumIsSilent`. Under the 300 clients above, it failed 81 of 3,745 opens of a healthy cluster as `unavailable`, against 0 of 3,769.

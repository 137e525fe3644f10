# One wrong clock and a pause ended every undo

**Found by** a model as tester. One node's clock was two days off, and the node was paused for 4 s. Scans that it then removed were freed at once. If it became the controller instead, it freed every deleted version.

**Cause.** The controller listed the clocks that differed from most. A node that had missed a heartbeat was not measured, so it was not listed, and it took that to mean that its clock was right. A skew also described the node's clock of a second before, and two special cases guessed whether that was still the same clock.

**Fix.** No skew is sent. Each heartbeat has a number, and the next one says what the median time of its answers was, and who did not answer in time. A node pairs that median with the moment at which it answered that very heartbeat, and carries it forward by the monotonic clock. So the result does not depend on its own calendar clock. Its time is *confirmed* until it misses an agreement or its clock jumps, since either may mean that the machine stood still. A deletion with an unconfirmed time counts from when the controller first sees it.

We went through every use of a calendar clock:

| Decision | Goes by | Changed |
|---|---|---|
| A deleted version ends | The deleter's confirmed time, and then the controller's monotonic clock | The controller dates it by the earliest agreed time of its run. A jump ahead of all clocks, followed by an election, had ended every undo too |
| A draft or an ingest ends, a moved copy is freed, a node is lost | The monotonic clock | |
| A token or link expires | The agreed time | It had the same fault after a pause, and followed a jump for a few seconds |
| A revocation is dropped | Only a full list | |
| A backup replaces a copy by a version that was created later | `created_unix_ms` | It is now the agreed time, and was the node's own |
| Version numbers skip after nodes are given up | The time, as a number | Likewise |
| Maintenance ends, an ingest lapses | The agreed time. Either only starts a repair or adds a check | |
| Commit records are ordered | [Not by time](21-fast-clock-revives-a-stray-marker.md) | |
| A certificate is valid | Each machine's own clock, in OpenSSL | |

`status` warns of each node whose clock is over 3 s from the median.

**Not chosen.** Sending each node its own skew would make a heartbeat grow with the cluster. Sending only the time fails after a pause, when old heartbeats are still queued. Counting only the controller's monotonic time needs no calendar, but each election would begin the day again, and removed data could stay for ever.

**Tests.** `Clocks.WrongAndJumpingOnesEndNoUndo` removes scans through nodes that have just been paused, restarted or had their clocks set. With the old rule put back, 6 of its 10 seeds lose an undo. The random schedules now have clocks that jump, too.

**What remains.** If most clocks are wrong together, and the controller's node has restarted since, nothing tells that from a cluster that was switched off. A virtual machine that is frozen with both its clocks has an old confirmed time until its next heartbeat, at most a second. Nodes of 0.7.2 and later ones do not compare clocks with each other, so during an upgrade some go by their own, unconfirmed.

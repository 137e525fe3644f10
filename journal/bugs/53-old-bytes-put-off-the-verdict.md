# A frozen node's old bytes put off `unavailable`

This is the state at 0.4.1. [Busy or far is not dead](../busy-is-not-dead.md) says what became of its open cases and their tests.

**Found** in the project's own records: on shared slow links, 11 of 503 failures were late, by up to 1.4 s.

**Cause.** Any byte from a node counted as a sign of life. But a frozen node's machine goes on sending what the node had written, and on a slow link that can be many seconds' worth.
Most of the late failures that were recorded had another cause, which is [each stage's own clock](53-commands-on-a-long-queue.md). The simulation shows this one alone.

**Fix.** A sign of life is dated. An answer shows that its node ran when the ask was sent plus the time that the node held it, and a `pong` repeats its ping's number, which is a time. No clocks are compared.
A node that has shown nothing for 1.8 s is given up though its bytes arrive. A ping would wait behind those bytes, so the client opens one more connection for the node to answer on, and closes it again.
A node of 0.3.0 repeats no number, and proves itself by such connections.

A job that is stuck is also judged at every tick and not every 50 ms, and one that was queued behind a failed one no longer adds 100 ms of its own.

**Test.** `Gather.BytesThatFrozenHoldersHadWrittenDoNotDelayTheVerdict`.

**Cost.** A handshake every 300 ms with each node whose bytes are over 600 ms behind. And on a link that drops much, that handshake can itself be lost, so a healthy node is given up.
`shared_link.py --mbit 10` shows the trade. The runs were side by side on a busy machine, but for one of the last row's.

| Build | Runs | Refused with no node frozen | Late |
|---|---|---|---|
| 683bf72 | 2 | 0 of 183 | 1, at 2.0 s |
| Now, but never giving up a node whose bytes arrive | 2 | 1 of 181 | 2, up to 10.6 s |
| Now | 3 | **7 of 256** | 0 |

We kept the rule because the 2 s come first. These refusals are new. At 100 Mbit/s there was none in 222 requests.

**Some failures are still late at 10 Mbit/s.** In six later runs on a busy machine, 9 of 391 were, by up to 10 s. All were of the script's viewers, which take two slices in order, so the second's error waits for the first.
With one slice at a time and eight viewers, 9 of 474 were late in four runs, the slowest at 2.6 s. Two clusters shared four cores in each.
We traced three more such runs, in which 15 of 620 were late, the slowest at 2.7 s. Of those, 13 had been asked under 2 s before the thaw and failed after it, so their holders were running.
They are the wrong refusals above, and the script now counts them as such. The other two were commands that took 2.1 and 2.4 s on a machine whose load was over 100, and we did not find where their time went.
The simulation shows one way for that to happen. A new client whose thread is held up takes the late greetings of a long queue for [a rush](52-rush-of-commands.md), and waits for the frozen nodes as long again.
`Gather.ACommandThatIsHeldUpBehindOthersTrafficFailsInTime` is expected to fail. Without that wait, starved clients in a real rush are refused.

**The conflict.** Once more than 2 s of a node's bytes are on their way, only another connection can show that it runs. If those are lost too, a healthy node sounds exactly like a frozen one.
`Gather.LostHandshakesBehindABacklogSoundLikeFrozenHolders` plays both, and the client merges the same answers until the same verdict. That shows that some refusals cannot be avoided, and not that all 7 were of that kind.
`Gather.HealthyHoldersWhoseBytesArriveAreNotGivenUpForLostHandshakes` is expected to fail.

[An export whose output is blocked](53-a-blocked-export.md) was late for another reason.

# Lost handshakes fail a healthy cluster

**Found by** a model as tester, on a slow link that lost packets. It is still open.

**Cause.** We had blamed the rule that gives up a node whose old bytes are still arriving. But the test fails without that rule too. The client hangs up to drop its backlog, and the connections that replace the old ones are lost for over 2 s.

**Tried.** We ran all the simulated tests of `src/flow` with each change, and kept none.

| Change | Its own test | What it broke |
|---|---|---|
| Never give up a node whose bytes arrive | Still fails | Frozen holders are reported late in `Gather.FarHoldersInSlowStartAreToldFromFrozenOnes` |
| Knock every 50 ms, and not every 300 | Still fails | A healthy cluster fails in `Gather.ALinkThatIsTooSlowToHearEveryNodeDropsItsBacklog` |
| Open a spare connection when a node is first heard | Still fails | Twice the connections. Five tests fail, among them `Gather.ASlowOrDistantLinkIsKeptFull` |
| Hang up on a node only once it has answered a knock on another connection | **Passes** | A healthy cluster is `unavailable` in `Gather.ASlowLinkIsNeverUnavailable` and `Gather.ALinkThatIsTooSlowToHearEveryNodeDropsItsBacklog`. A client makes 83 connections to 24 nodes, where 72 are allowed |

The last passes because only two holders lose their handshakes in the test. Their old connections stay, and drain once the others have been closed. When every node's new connections were lost, it still failed, after 1.8 s.
With 240 nodes at 1 Mbit/s it failed where today's rule serves. We think that the knocks' answers then wait behind the very backlog that they are to end.

**Test.** `Gather.HealthyHoldersWhoseBytesArriveAreNotGivenUpForLostHandshakes` is expected to fail.

**Cost.** None, since nothing changed.

# A far first command hears of frozen holders late

**Found by** a model as tester. At a round trip of 400 ms, a first command is told of frozen holders after 2.6 s. It is still open.

**Cause.** The open takes four round trips, and a holder needs two more to show that it runs.

**Tried.** We measured each change on 24 simulated nodes. The early greetings were made by the test, through `Gather::connect`, and were not built into the client.

| Change | Told at 350 ms | At 400 ms | Healthy holders |
|---|---|---|---|
| None | 2.40 s | 2.64 s | Served |
| Give up a far holder that has not greeted by 1.95 s | 1.97 s | 1.96 s | **`unavailable` from 350 ms** |
| Greet every node as soon as the roster comes | 1.99 s | 2.24 s | Served |
| Both | 1.99 s | 1.98 s | **`unavailable` from 400 ms** |
| Greet every node 250 ms after the start | 1.50 s | 1.70 s | Served |

The limit passes the test, but commands are promised to work at 400 ms. It broke `Gather.AFirstClientBehindOthersTrafficFinishesItsHandshakesAfterASlowOpen` and `Gather.AFirstClientHearsOutHoldersThatAreSlowerThanItsOpen`.
Greeting on the roster only moves the line from about 300 to 350 ms, for a handshake with every node. Neither was kept.

The last row is what a client already does when it recalls the roster from an earlier command. So in simulation the fault needs a machine that has no such record.

**Test.** `Gather.AFarFirstCommandIsToldOfFrozenHoldersInTime` is expected to fail.

**Cost.** None, since nothing changed.

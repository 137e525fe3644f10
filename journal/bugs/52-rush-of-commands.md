# A rush of commands is told that healthy nodes are unavailable

This is the state at 0.4.1. [Busy or far is not dead](../busy-is-not-dead.md) says what became of its open cases and their tests.

**Found by** a model, as tester: 12 to 14 of 400 commands at once on 240 nodes of one machine. Commit 238dfb1 had removed the rule for a rush, and cut its test.

**The conflict is real, but narrow.** For 2 s, a cluster in which half of the nodes are frozen sounds exactly like one in which they will answer later. So a client that can keep the 2 s must refuse both,
and `Gather.SlowHandshakesDoNotDelayTheVerdict` holds it to that. But the commands that failed could not keep them. Some failed after 10 to 16 s, and gained nothing by haste. Printing each verdict showed that the others
had been given so little of a core that they had heard from no node at all, and had probably not sent their first messages.

**Causes.** A handshake needs the client's thread too, but was timed by the wall clock. A request that was long past its time still gave a node only a second. And the client added to the rush: it greeted
all of the scan's nodes and not just the holders, and dialled each silent one again every 300 ms.

**Fix.** A node that has never answered is timed on the listening clock, which stands still while the client's thread does. It gets 50 ms of that at least. If the request has missed its 2 s, or the thread was held up, it
gets a second, and as long again as the last late node took. Meanwhile none is dialled twice. An open follows the same rule: once its thread has been held up for half a second, no step of that request hurries.

**The wrong guess.** We first restored only the wait for other late greetings, together with the fix of [bug 51](51-own-work-taken-for-a-pause.md). That made it worse: 7 of 32 commands failed, where 683bf72 lost 1.
Forgetting all silence at each gap had been protecting starved clients by accident, and they had no late greeting to go by.

**Measured** on 160 nodes with TLS and five cores of a busy machine, where 96 commands are about the reported load for each core. Each cell is one run.

| Commands at once | 32 | 96 | 192 |
|---|---|---|---|
| Refused on 683bf72 | 1 | 1 | 2 |
| Refused now | 0 | 0 | 8, all while opening |

The last cell is worse than before. An open now counts from the command's start, so that an outage is told in time, and the catalog's own processes are starved too.

**Tests.** `Gather.ARushIsWaitedOutByAClientThatItHasAlreadyDelayed` has the 64 nodes and 5 s of the test that was cut. Also `AStarvedClientDoesNotBlameNodesThatItHasYetToGreet`,
`ARushEndsInAVerdictEvenForAClientThatItHasDelayed`, `ANewClientsFirstJobShakesHandsOnlyWithItsHolders` and `Directory.HurriesOnlyAClientThatHasBeenRunning`.

**Cost.** A starved client learns of frozen nodes later.

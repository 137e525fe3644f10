# A very slow link never recovers

This is the state at 0.4.1. [Busy or far is not dead](../busy-is-not-dead.md) says what became of its open cases and their tests.

**Found** while restoring a test that commit 238dfb1 had cut: 240 nodes behind 1 Mbit/s. Its comment said that no client could tell those nodes from frozen ones, which is true of the first request.
But every later request failed too, for as long as we tried.

**Cause.** The window shrank only when a whole frame of answers came late, and with 240 connections taking turns no frame was ever whole. Meanwhile the credit of silent nodes was refunded and lent again,
so each attempt added to the queue that made them silent.

**Fix.** Each time that a node which had seemed silent is heard again, the window shrinks by a sixteenth. One node that thaws costs nothing that lasts.

**Test.** `Gather.ALinkThatIsTooSlowToHearEveryNodeServesOnceItsBacklogHasGone`. The client is served once the first window has drained, which takes about 50 s.

**Still open.** Until then it is refused, and the test expects that failure. One packet from each node takes 2.9 s. Only a first window of about 100 KB would avoid it, at the price of a round trip or two for every new client.

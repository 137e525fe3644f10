# Commands are refused behind a long queue

This is the state at 0.4.1. [Busy or far is not dead](../busy-is-not-dead.md) says what became of its open cases and their tests.

**Found** in the project's own records: behind a full queue of 400 ms, 35 of 136 commands were refused with every node healthy.

**Cause.** A command made seven round trips in a row: TCP, TLS, the roster, the record, and then TCP, TLS and the ask. They do not fit in 2 s. Once every stage kept the request's deadline, commands were
no longer late, and were refused all the more.

**Fix.** If the roster has not come after 250 ms, a new client greets the nodes that it remembers from an earlier run. So the last three round trips overlap the first four.
It does so only for a cluster of up to 64 nodes, since on a larger one most of those handshakes would be wasted, and would feed [a rush](52-rush-of-commands.md).

`tests/promises/shared_link.py` ran in two settings side by side, on five cores of a busy machine. Each row is one run of both. No open client was refused or late in either.

| | Commands refused with no node frozen | Commands late, of those that failed in a freeze |
|---|---|---|
| Without the head start | 41 of 141 | 2 of 77, at 2.0 and 2.1 s |
| With it | 2 of 81, both while opening | 0 of 22 |

**Test.** `NewClient.GreetsTheNodesThatItRemembersWhileItWaitsForTheRoster`.

**Still open.** A user's first command, and any on a larger cluster, still needs seven round trips. And four of 400 ms leave no time for a lost packet. From about 600 ms the conflict is real: a node's first
word takes two round trips and its first answer three, so a frozen cluster cannot be told from a distant one in time.
`Gather.AFirstClientBehindOthersTrafficFinishesItsHandshakesAfterASlowOpen` is expected to fail.

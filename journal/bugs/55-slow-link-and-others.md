# One client's slow link raises the others' p99

This is the state at 0.4.1. [Busy or far is not dead](../busy-is-not-dead.md) says what became of its open cases and their tests.

**Found** in the project's own records: with one client machine cut to 100 Mbit/s, the others' p99 rose by 22% or more. That was before the runtime was rewritten.

**Reproduced** on five cores of a busy machine: 6 nodes of one thread with TLS, and two processes of 4 viewers of 1280 × 1024. The slow link is 100 Mbit/s with a queue of 50 ms, and loopback's large packets make it lossy.
The runs took turns, and no slice of the first process failed.

| The second process | The first one's p99 in ms, for each run | Connections opened, in one run |
|---|---|---|
| Is absent | 14, 16 | |
| Has a fast link | 9, 15, 15, 20, 16, 13, 15 | |
| Has the slow link | 21, 20, 23, 27, 23, 22, 24, 17 | 697 |
| The same, with the client of 683bf72 | 15 | 653 |
| Is a plain download that fills the slow link | 10 | 90 |

The last two rows and the 17 were taken together, when the machine was quieter. So the rise is about a half, or 8 ms.

**Wrong guesses.** That the second viewers had been warming the caches for the first, and that the shaping itself took the time. The first and last rows rule those out.

**Likely cause,** which we have not confirmed by removing it. A client whose link is full finds its nodes silent or backlogged, and dials each again every 300 ms. That is 40 handshakes a second here. Each holds a node's thread for about
3 ms with this host's key exchange, and the slow client's half of them ran on the same cores too.

**Why it is open.** Those connections are what keeps `unavailable` true on a lossy link, and [prompt on a full one](53-old-bytes-put-off-the-verdict.md).

**Tried, and not kept:** keeping one spare connection to each node, and pinging on it before dialling again. It made the test below pass. In one run each, real viewers opened 49 connections and not 98 at 100 Mbit/s,
and 67 and not 183 at 10 Mbit/s. But in six runs of `shared_link.py --mbit 10`, side by side on a busy machine, it refused 19 of 628 requests with no node frozen, against 12 of 654 without it. We did not measure the others' p99.
The next thing to try is to do handshakes on a thread that cuts no tiles.

**Test.** `Gather.AClientOnASlowLinkCostsHealthyNodesFewHandshakes` is expected to fail.

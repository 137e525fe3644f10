# Late or needless errors for which we know no fix

**Found by** models as testers, and by us. Each is in the known issues with its test. We went through them again after a held-back request, which we had also thought hopeless, turned out to have a fix. No code was tried for these.

| Error | Why it stays |
|---|---|
| A first command 400 ms away hears of frozen holders after 2.6 s | TCP, TLS and one call take three round trips before any holder is known. A holder needs two more to show that it runs. That is the whole 2 s, with the roster and the open in one call |
| A healthy cluster is `unavailable` when no new connection opens for 2 s | `Gather.LostHandshakesBehindABacklogSoundLikeFrozenHolders` gives the client the same bytes from frozen holders |
| An open fails late when a restarting node began a handshake | Until its last word it sounds like a busy node. The open fails within 2 s of that word. The test shows this cause in simulation; that it caused the real 2.3 s is a guess |
| An export cannot fail while a program's own sink blocks | Returning would let the caller free memory that the sink is using |
| A reader that sips from a large buffer is cut off | For 30 s its machine sends the same packets as that of one who has stopped |

This list also had a request that fails just after its gateway is cut off. We had argued that passing it on would delay the news of a whole outage to 3 s. It was fixed in 0.7.2 all the same, so distrust the rest too.

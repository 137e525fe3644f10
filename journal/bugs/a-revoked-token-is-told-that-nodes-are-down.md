# A revoked token is told that running nodes are down

**Found by** a model as tester. One run of `tests/promises/run.py` on starved cores failed `unavailable_is_justified`: a revoked token's open scan was told
"node 6 is down and node 2 is down", 10 s after a full restart. Its 48 directed tries did not repeat that, and the run's history was not kept.

**Cause.** The checker was right. A node closes the connection of a token that it refuses, so that client counts every node as down, and each slice has to dial again.
A node that is already down gets only the request's 1.5 s. If the client was held up for that long, the slice failed before it had read the next refusal.
The restart need have played no part. With TLS and no fault, a revoked client that was stopped ten times for 1.9 s got the same message nine times.
One that was not stopped never got it, nor did a stopped one with a good token. Every run of the checker has revoked tokens, so a stall could have failed CI.

**Fix.** A client remembered why a node was down if it had itself run short of something. It now also remembers that the node refused its token.
If that is a needed holder's last word when the time runs out, the request fails as `denied`.

**Test.** `Denied.HoldersWhoseLastWordRefusedTheTokenAreNotCalledDown` failed before the fix. With it, the stopped client got only `denied`, in 155 slices and ten stops.

The tester's run may instead have met [a related bug](a-stalled-client-calls-returned-nodes-down.md).

**Cost.** None for a slice that succeeds. If a holder refuses a token and then freezes, that token is told `denied`, where it was told `unavailable`.

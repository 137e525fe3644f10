# Draining a backlog

## What physics allows

Callers that do not supersede are owed every slice. If they ask for 3 times the cluster's full rate for T seconds, they leave 2T seconds of work. At a later load of 60%, that takes 5T to drain, whatever the design.
If the newcomers take their requests with them, the first viewers have had a third of theirs, and drain the rest in T. So recovery within 10 s is possible only after surges of up to 2 s and 10 s.
We quote capacity as the rate with p99 under 200 ms, about 65% of the full rate, and against that the limits are 6 s and 32 s. Viewers that supersede leave one slice each, after any surge.

## The cost of a waiting job

Each pump of `Gather` walked all jobs about seven times, and every 50 ms each waiting job had all of its nodes watched. In simulation, serving a job behind a backlog of 1,000 took 47 times the CPU that it took behind 10.

Jobs that share a user, a pacer and a list of nodes now wait in one queue. A pump sees only its first job, and its nodes are watched once. Its other jobs are screened only when two nodes are out of reach, once for each change.
Leaving waiting jobs unwatched would have been simpler, but one at the end of a backlog must still fail within 2 s. `Backlog.ItsLengthAddsNothingToTheCostOfAJob` fell from 674 to 50 ms.

Thirty TLS nodes shared two cores, and the viewers two others, on a host with a load of 70 to 100. Capacity was taken as 65% of a closed loop's 741 slices a second. The host's speed then rose, up to twofold, so the later surges were milder than three times.
Nineteen viewers were joined by 77, who connected at once and later left. Each row is one run.

| | Surge | First viewers' backlog | Their CPU for a slice, just after | Recovery | `unavailable` |
|---|---|---|---|---|---|
| Queues, superseding | 12 s | 38 | 2.2 ms | 0.6 s | 0 |
| Queues, not superseding | 10 s | 1,674 | 1.6 ms | 3.4 s | 0 |
| Before, not superseding | 40 s | 6,103 | 1.7 ms | 6.8 s | 0 |
| Queues, not superseding | 40 s | 5,604 | 0.9 ms | 4.8 s | 0 |

The earlier run that never drained had 800 jobs in each of 51 clients. We did not repeat it at that size, so the walks are its likely cause and not a proven one.

## Pacing was not at fault

We expected rests to idle the nodes. In simulation, 240 nodes with a backlog cut 86% of their ideal rate, with pacing and without. With only the first 40 viewers' backlog left, they cut 74% with it and 67% without.
Nor does pacing starve bulk work. In surges on 12 nodes, an export of 0.7 s took 9 to 11 s, an ingest of 1.4 s took 7 to 13 s, and a backup of 9 s took 28 s, half of it after the surge.

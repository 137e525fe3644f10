# Speaking gRPC to etcd, and sharing requests among commits

## The problem

[Small scans](small-scans-at-240.md) and [a new controller's load](loading-a-million.md) both spent a quarter to a third of their CPU in etcd. Every request went through its JSON gateway,
which decodes it and then calls the same member by gRPC. Values came back as base64 inside JSON, and each commit was a request of its own.

## The design

Keys are read and written by gRPC: libcurl's HTTP/2, with messages by protozero. Lanes, races and barriers are as before. Only the gateway of 3.4.16 had a limit of 4 MiB, so the code that read in pieces is gone.

Commits that arrive while one is in flight share the next request, as nested transactions with their own guards. etcd judges all guards before the first write, so two share a request only if neither writes a key that the other names.

| Option | Why not, or why |
|---|---|
| The gRPC library | Its own threads, resolver and retries, where a commit must be sent exactly once |
| gRPC for long reads alone | Two transports for one kind of request |
| One commit in flight at a time | A frozen member would hold up every later one for 3 s. A group waits for at most 20 ms |

Ending a stream of HTTP/2 leaves its connection open, though that may be dead. So a connection is reused only once it has brought an answer.

## The gain

This was first built in a6e62e4a. There, on 240 local nodes and ten cores, it took a small scan's CPU in etcd from 44 ms to 33, and the rate from 56 scans a second to 64.

It was timed again when it was ported. Six nodes with TLS shared four cores of a very busy machine, and 32 threads of one Python client stored 400 scans of 8³ voxels.
The builds took turns, and cells list each run. gRPC and shared commits were timed only together, but an open uses only the first.

| | JSON gateway | gRPC and shared commits |
|---|---|---|
| Scans a second | 37, 61, 46 | 57, 80, 62 |
| etcd's CPU for a scan, ms | 25, 26, 33 | 19, 15, 19 |
| The nodes' CPU for a scan, ms | 24, 23, 31 | 26, 20, 25 |
| The median open, ms | 12.4, 5.3, 8.0 | 4.8, 5.4, 6.4 |
| etcd's CPU for an open, ms | 6.2, 6.8, 9.4 | 5.7, 6.1, 6.7 |

So commits gain clearly, and opens little. We left out that commit's `Error::cause`. It gains no speed, and while 0.7.2's nodes run, which send no cause, their texts must still be matched.

## A review of shared commits

We found no way to a lost, doubled or falsely confirmed commit. A group is sent once, from a body that cannot be rewound, and any doubt about its answer makes every member `unavailable`. Its bounds keep it within etcd's limits, and the largest now has a test on 3.4.16 too. Two lesser bugs were mended.

- etcd holds only outer puts against its quota, so groups went on writing under the NOSPACE alarm. A group that puts now carries a put in its outer branch that never runs.
- One empty key made etcd refuse a whole group. Such a transaction now goes alone.

| Planted fault | The test that caught it |
|---|---|
| All get the first caller's outcome | `SharesRequestsAndGivesEachCallerItsOwnOutcome` |
| A group waits for the request in flight | `ARequestThatHangsHoldsUpNoLaterOne`, by hanging |
| Rivals share a group | `OfTwoRivalsInACrowdOfCommitsOnlyOneWins` |
| Answers are cut at 4 MiB | `LargeEntriesAreReadInEveryWay` |

Those faults were planted in a6e62e4a, and not again in the port.

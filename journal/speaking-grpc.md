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

A new controller now builds each page's part of the search index outside its lock, on eight threads. These three changes were timed only together, but an open uses only the first:
on two busy cores its median went from 8.6 to 5.6 ms, in one run each.

## Small scans

These are `catalog_bench load` and `fill` on 240 local nodes with TLS, in tmpfs. The ten cores were reserved, on a busy machine.

| Scans a second | 64 threads of one client | 16 clients | A scan's CPU in the first, ms: nodes; etcd |
|---|---|---|---|
| 0.6.0, 10 cores | 56, 55 | 30 | 90, 96; 44, 43 |
| Now, 10 cores | 63, 65 | 31 | 88, 85; 33, 33 |
| Now, 32 cores | 175, 152, 128 | 81, 79, 51 | |
| The same, where a node that has just committed reads etcd without the relay (d1c12f44) | 182, 143, 148 | 96, 68, 68 | |

**The aim of 300 is missed.** The last row used 8 to 13% less CPU at no clear gain in rate, and was dropped. In a profile on ten cores, a scan cost the called node about 11 ms and the busiest etcd 10.
About half of all CPU was in the other 232 nodes, whose heartbeats, audits and surveys would have their own cores on separate machines. From the code, a scan still makes some 85 calls, of which 33 ask witnesses. One call that begins, stores and commits a small scan would spare about a third, and is not built.

## A million scans

A million **planted** entries lay in four nodes with TLS, on those ten cores. All are damaged, so the controller was auditing and planning meanwhile.

| | Aim | One thread for a search | Six for the index, and for parsing a page (681a0f84) |
|---|---|---|---|
| An open, ms | 10 | 4.1 | 3.1, 5.2 |
| A search or a page with up to 100 results, ms | 200 | 37 to 162 | 47 to 105, 56 to 154 |
| A page of 1,000, ms | 200 | 192 | 205, 211 |
| A search with 1,000, ms | 200 | **196 to 354** | 276 to 288, 308 to 341 |

These are medians. We expected the threads to save 50 ms or more. They showed no clear gain, and were dropped.

The load took 21.8, 25.5, 29.1 and 32.3 s, and 76 s on two busy cores. There, etcd had an eighth of the samples, and most of the rest was in JSON values and their memory.
From a full restart, `up` returned after 20.4, 25.8, 26.5 and 32.3 s.

## The stall that was none

Four of six runs of `catalog_bench find` were stopped after 28 s with no output, and we guessed that searches read every entry after a load. That was wrong. The limit was on the whole run of 1,000 opens and 135 searches, which takes 25 to 33 s, and its output was buffered.
With a log line on that path, none of 210 filtered searches after a load took it. The controller vouched 1.5 s after its load, and the slowest search took 614 ms. `Search.ReadsOnlyItsCandidatesUnderANewController` now guards this.

In that run, on a busy machine, searches with 1,000 results had medians of 286 to 520 ms. Samples of the one with a median of 362 ms spent about 90 at the controller, 40 in etcd, 45 in parsing and 20 in confirming. The rest lay outside the search: in building, sending and decoding the reply.
The client made one needless copy of that reply, and the index worked out two flags for each of a million rows at every search. Both are gone.
The second change took the controller's five long searches from 33, 53, 64, 148 and 168 ms to 19, 41, 57, 122 and 135, in one run side by side. The first was not timed.
One whole run afterwards, at a machine load of over 200, loaded for 79 s and had medians of 481 to 766 ms for 1,000 results. The old code's turn ran out of time in its load. **The aim of 200 ms is still missed.**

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

## Status

The controller's count of a million whole scans on 240 nodes takes 432 ms, or 543 with a node down (`catalog_bench controller`, medians on a busy core). The whole command was not timed there, since planting them takes 51 GB and 12 million files.

**The aim of 1 s is missed when most scans are short of copies or unaudited.** Among the million damaged entries, two calls did not end in 20 s. Among 100,000 planted whole scans, just after four nodes had started on two starved cores, calls took 49, 8 and 6 s and showed nearly all as degraded. We take that for the first audit, but did not profile it.

From the code, a tally copies the state of each such scan and names it, and a million names exceed a message's 8 MiB. Only 10,000 unreachable scans are now named. Damaged ones are all still named, since `ls --damaged` needs them: that list needs pages.

An unaudited node counts as absent, so a first audit of over a minute would have raised the critical alert on unreachable extents. Unless a node is down, it is now a problem of the kind `unassessed`, which warns after 15 minutes. It never started a repair: the planner sees only counts that nodes have returned, and no tally.

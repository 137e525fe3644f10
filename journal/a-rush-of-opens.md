# A rush of opens

## The problem

On 240 machines, 400 clients opened about ten scans each in the same second, and 274 failed as `unavailable`. etcd's log was full of
connections that ended during their handshake. `benchmarks/control/rush.sh` shows the same on one machine: with four cores
for each catalog member, 277, 396 and 400 clients failed in three rushes.

A client asked one more node after each 100 ms, up to twelve. Most of those nodes had no connection to etcd. Each began a new one
every 200 ms, and closed all but the winner. So the slower etcd was, the more handshakes it got and the fewer it finished.

## What we tried

The first three rows ran beside other work, so they show only the direction.

| Change | Clients that failed |
|---|---|
| Wait 400 ms for a node that answers a hello | 110 to 214, with no core limit |
| Also ask the seeds before other nodes | None with no core limit, and nearly all with four shared cores |
| Also share eight connections to etcd, and wait for three live nodes at most | 42 in a first rush on four cores, of names that did not exist |
| **Also let a losing attempt run on, so that its connection is kept** | None in three rushes on four cores. On two, 318 in the first and then none |

| Not built | Why |
|---|---|
| Let an open go on past 1.7 s | A slow catalog cannot be told from a frozen one in time, and that case must fail within 2 s |
| Name cheaper groups for the key exchange | This host prefers P-384, and [that is the host's to decide](a-rush-of-clients.md) |

## Two cores

These ran alone on a 32-vCPU AMD EPYC (Zen 5) guest. Each triple is one cluster's three rushes.

| Change | Clients of 400 that failed |
|---|---|
| None (7c4d9c4) | 295, 228, 6 |
| A node's waiting reads share one transaction (0050cd2) | 63, 0, 0; then 0, 0, 0; then 306 in a first rush under `perf` |
| Other nodes also relay those reads through one member's node, and another each 200 ms | None in six rushes, with opens limited to 1.5 s |
| **They ask two members' nodes at once** | None in six rushes |

We guessed that requests were the cost, and the first change halved only those. A profile of the members' cores then had 41% in etcd, 34% in libcrypto
and 2% in our own code. Once clients spill over to cold nodes, each of those repeats its read every 200 ms, and over HTTP/1.1 each repeat
is a new handshake. Between nodes one connection carries every call, so the handshakes are bounded.

Asking one node at a time gave a slowest 1% of 1.5 to 2.5 s for all ten opens, and two at once 1.9 to 3.3 s. We pay that, since a frozen member
otherwise adds 200 ms to an open. Only clients' `scan.*` calls are relayed. The controller must not wait in the same queue as the opens that wait for it.

## Slack for a command

A command without a quorum took 1.7 s and its own start and end, up to 2.1 s on a crowded machine. Cutting every client's limit would fail opens that a slow
catalog answers in 1.5 s, and a program that is already running has no start to pay for. So only commands give up sooner, at 1.45 s.
With one member frozen, fifteen `info` commands took at most 1.09 s, elections included.

## Wrong guesses

We first skipped a member whose handshake was under way, and went straight on to the next. That sent the other members
their repeats three times as often, so the skip now waits out its turn.

Ingests did the same harm by another road. Each of an ingest's 240 nodes asks one node whether it is pending, and went to etcd if that took
100 ms, which a first handshake in a crowd does. Sixteen first ingests at once then failed in several trials on a busy machine. A node now
waits 1.5 s for that answer. On a quiet machine they ran at 7 a second with all of these changes, and at 3 with none.

## Ten times the scans

Release 0.1.0 was also timed with 60,000 scans, by `catalog.sh` on a busy machine. Against 6,000, an open's p99 went from 9 to 12 ms, a search
from 0.2 to 2.3 s, a full list from 0.5 to 6.0 s, a restart from 4 to 35 s, a rebuild from 6 to 58 s, and the controller's memory from 41 to 134 MB.

## A rush of nodes

A first start of 1,000 local nodes with TLS had not finished after 170 s, where release 0.1.0 took 30 s. Three fifths of the machine was in
handshakes between nodes. A node that heard from no catalog member in 500 ms asked eight others, drawn anew each time, and since the
release a node that has reached no one retries sooner. So it began handshakes faster than it ended them. It now keeps the same
eight for 20 s, and two starts took 21 and 14 s. Without TLS a start takes 4 s.

With two members frozen and 96 or 320 spinning processes on 32 cores, twenty `info` commands took at most 2.13 and 2.01 s before, and 1.72 and 1.86 s
after. Leaving out the time that the client's own thread waits for a core, which a rush needs, gave 1.74 and 1.85 s.

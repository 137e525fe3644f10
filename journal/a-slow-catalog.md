# A slow catalog is not a lost one

## The problem

On starved hosts, opens failed as `unavailable` though every node ran. A node gave its read 1.6 s and the client gave the open about as long, whatever the catalog was doing.
An entry of the log needs several members to run in turn, so it is the first thing to take seconds. An open without a quorum must still fail within 2 s.

## The design

Once a barrier has met 200 ms of silence, the node asks each voter whether it has a leader (`catalog/roll_call.h`). While a majority do, and [the log moves or an answer is slow](bugs/voters-with-hung-disks-were-awaited.md), the barrier is awaited, for up to 10 s.
The node's hello says how long ago that was. A client repeats its hello to the nodes that have its request, and waits until 1.4 s after the latest such time. Older nodes say nothing, and are treated as before.

## Measured

These runs are of the [unreleased work](unreleased-features.md), from which the fix was taken.

Six TLS nodes ran on three cores. Each of five etcd members was stopped for a random time and then ran for 30 ms, again and again, while four loops ran `info` for 15 s.

| Mean stop | 0.6.0 | Now, two runs |
|---|---|---|
| 0.4 s | 36 of 36 `unavailable` | None of 39 and 36; at most 3.3 s |
| 0.7 s | 36 of 36 `unavailable` | None of 17 and 26; at most 7.4 s |
| Three members frozen | `unavailable` after 1.5 s | The same |

The run of 0.6.0 asked for a name that did not exist, which takes the same read. The first new run still had the first option below.

| Not kept | Why |
|---|---|
| Count every barrier that passes as a sight of the quorum. It would also cover a request that queues inside its node | A node then vouches for a request that is stuck for another reason. Many of the simulator's seeds broke `open_ends_within_2_s` |
| Repeat the hello to nodes that hear no controller and have seen no quorum | 19 hellos for one open in an outage, against at most 12 |
| Wait while the node answers hellos (not built) | A node without a quorum answers them too |

## What is left

A node that relays its reads still gives up after 2 s, so only a voter's node can serve a slower open. Clients turn to those by themselves.
A majority that is silent for 1.4 s cannot be told from a frozen one.

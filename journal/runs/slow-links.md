# Performance on a slow link

These figures are of code before 0.3.0. The rule by which a client gives up on a node has changed since, so they do not show how today's code behaves.
[The wire protocol](../../docs/protocol.md#slow-and-silent-nodes) has today's rule.

One viewer asks for peak slices of 4.3 MB, one after another, through a router's queue that drops what it cannot hold. Then
two nodes are frozen during one slice, and another slice is asked for behind it. That one must fail as `unavailable` within 2 s.

    PYTHONPATH=build/python unshare --net benchmarks/slow_link.py build/bin/microtome /dev/shm/slow --mbit 10 --slices 14

There are 24 nodes with TLS, on one 32-vCPU AMD EPYC (Zen 5) guest that had other work. The link adds no delay but its queue's. Each row is one
run of c36c56c. In half of the healthy slices the link has slowed under a viewer that knew it as fast. Times are in seconds.

| Mbit/s | Queue, ms | Packets dropped | Healthy slices, all whole | Each takes | Outages | Slowest `unavailable` | The same in 0.2.0 |
|---|---|---|---|---|---|---|---|
| 3 | 50 | 6% | 12 | 15.1 | 6 | 1.70 | 31, of 3 |
| 10 | 50 | 7% | 28 | 4.3 | 14 | 1.70 | 9.5, of 5 |
| 10, with 240 nodes and 60 frozen | 50 | 8% | 20 | 4.8 | 10 | 1.70 | |
| 30 | 50 | 5% | 60 | 1.4 | 30 | 1.77 | |
| 30 | 1,000 | 0.2% | 60 | 1.4 | 30 | 1.74 | |
| 100 | 50 | 2% | 80 | 0.44 | 40 | 1.72 | |

Healthy slices take as long as in 0.2.0.

## Several clients on one link

When several clients fill one link, **`unavailable` can be late, and now and then wrong**. Of 1,717 failures with frozen holders, 64 took over 2 s, and at most 5.1 s.
Of 2,738 requests, 4 failed although no node was frozen. The check printed the cause of three, which was `unavailable`.

    tests/promises/shared_link.py --mbit 20 --queue-ms 500

Four viewers with two peak slices in flight each, a reader of boxes, `slice` commands and `export` commands share the link, whose queue holds 50 ms by default. After 40 s, two of
24 nodes are frozen for 7 s, five times. A wait counts from the request or the freeze, whichever is later. An export is stopped after 12 s.

Each row is one run of c36c56c on the same guest, with the six settings side by side. It was otherwise quiet for one set, and had a load of 30 to 38 for the other.
The last four columns give the slowest failure in seconds, and how many were over 2 s.

| Options | Guest | Wrong refusals | Viewers | Boxes | `slice` | `export` |
|---|---|---|---|---|---|---|
| `--mbit 100` | Quiet | 0 of 316 | 1.7 | 1.7 | 1.8 | 1.8 |
| | Busy | 0 of 312 | 1.9 | 1.2 | 1.8 | **2.1** (1 of 17) |
| `--mbit 100 --queue-ms 200` | Quiet | 0 of 272 | **2.3** (1 of 110) | 1.6 | **2.5** (1 of 18) | 1.9 |
| | Busy | 0 of 282 | 1.8 | 1.7 | 1.9 | 1.9 |
| `--mbit 20 --queue-ms 500` | Quiet | 0 of 162 | 1.9 | **4.5** (1 of 10) | **3.7** (6 of 10) | **5.1** (5 of 10) |
| | Busy | **1** of 177 | **3.0** (2 of 110) | **3.1** (1 of 17) | **4.1** (2 of 11) | **3.7** (7 of 13) |
| `--mbit 10 --viewers 3 --side 1024 --frozen 4` | Quiet | **2** of 195 | 1.7 | **2.0** (1 of 26) | 1.8 | **2.9** (2 of 18) |
| | Busy | **1** of 201 | 1.7 | **2.2** (1 of 29) | **3.2** (1 of 17) | **2.8** (1 of 21) |
| `--mbit 50 --queue-ms 300 --viewers 1 --downloads 4` | Quiet | 0 of 141 | **2.7** (1 of 29) | None failed | **2.9** (4 of 15) | **2.8** (1 of 16) |
| | Busy | 0 of 143 | 1.7 | 1.5 | **3.6** (5 of 14) | **3.5** (2 of 15) |
| `--mbit 100 --nodes 240 --frozen 60` | Quiet | 0 of 275 | 1.7 | 1.6 | **3.8** (9 of 10) | 2.0 |
| | Busy | 0 of 262 | 1.7 | 1.4 | **4.7** (6 of 8) | **4.2** (3 of 14) |

# Performance on a slow link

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

    chrt -r 1 tests/promises/shared_link.py --mbit 30 --queue-ms 400

Four viewers with two peak slices in flight each, a reader of boxes, and `slice` and `export` commands share the link, whose queue holds 50 ms by default. After 40 s, two of
24 nodes are frozen for 7 s, five times. A wait counts from the request or the freeze, whichever is later. Each row is two runs on the same guest, at real-time priority beside a load of 110 to 130.

| Options | Failures in a freeze | Over 2 s | Refused with none frozen: open clients | Commands |
|---|---|---|---|---|
| `--mbit 100` | 122 | 0 | 0 of 464 | 0 of 218 |
| `--mbit 10 --viewers 3 --side 1024 --frozen 4` | 199 | 0 | 0 of 238 | 0 of 144 |
| `--mbit 50 --queue-ms 300 --viewers 1 --downloads 4 --frozen 5` | 164 | 0 | 0 of 250 | 0 of 116 |
| `--mbit 30 --queue-ms 400` | 130 | 0 | 0 of 206 | 0 of 58 |
| `--mbit 100 --queue-ms 400 --downloads 2` | 167 | 0 | 0 of 513 | **2** of 90 |
| `--mbit 20 --queue-ms 450 --frozen 5` | 428 | 0 | 0 of 381 | **4** of 108 |
| `--mbit 100 --queue-ms 200 --nodes 240 --frozen 60`, one run | 217 | **4**, at most 2.7 s | 0 of 311 | **6** of 71 |

A command needs three round trips to open its scan, so behind a queue of 400 ms one lost packet can make it give up. On 240 nodes its handshakes also take 0.7 s of one core on this host.
All four late failures there were of requests that were still waiting when the 60 nodes resumed.

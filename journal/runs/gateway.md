# Gateway performance

Everything ran on one 32-core AMD EPYC guest, over loopback without TLS: six nodes with warm caches, one gateway and the
viewers. The scan is a 2700 × 2200 × 256 `uint16` phantom.

    /usr/bin/python3 benchmarks/gateway/run.py /dev/shm/cluster setup      # 4 GB
    /usr/bin/python3 benchmarks/gateway/run.py /dev/shm/cluster latency    # or capacity, stall
    microtome down --dir /dev/shm/cluster

Each viewer asks for 15 slices a second, and a slice is timed from when it was due until it is
whole in the viewer's memory. Every one is checked against the reference extraction by its CRC-32. A peak slice is
2560 × 2048, 10.5 MB. Its tilt is only 3°, so it crosses fewer extents than the 8,000 of a steep one.

## What a gateway adds

One viewer, 100 slices each way. Times are milliseconds.

| Way in | 512², p50 | p99 | Peak, p50 | p99 |
|---|---|---|---|---|
| C++ client | 1.6 | 2.0 | 9.1 | 10.7 |
| WebSocket | 2.3 | 2.7 | 13.6 | 15.3 |
| HTTP with `min_version` | 2.6 | 3.5 | 12.8 | 15.3 |
| HTTP | 8.5 | 10.2 | 13.1 | 15.5 |

Without `min_version`, a request takes at least as long as a read of the catalog.

## Viewers for each core

WebSocket viewers for 9 s. CPU is the gateway process's own, user and system; it includes the merge.

| Slices | Viewers | p50 | p99 | CPU a slice | Viewers a core | Gateway's peak memory |
|---|---|---|---|---|---|---|
| 512² | 64 | 1.6 ms | 4.3 ms | 1.3 ms | 53 | 63 MB |
| Peak | 8 | 12.8 ms | 21.9 ms | 11.6 ms | 5.7 | 104 MB |
| Peak | 20 | 13.5 ms | 17.9 ms | 12.8 ms | 5.2 | 235 MB |

Viewers a core is a second divided by the CPU of 15 slices, so it leaves no headroom. The gateway sends pixels
uncompressed: a peak viewer needs 1.3 Gbit/s for 15 slices a second, and gets fewer slices on a slower link.

## Relaying tiles

These viewers take coded tiles and merge them, as the browser does, with TLS on both sides of the gateway. The command makes and stops its own cluster. Other work kept the
machine's load at about 31 during this run, which shows in the p99.

    /usr/bin/python3 benchmarks/gateway/run.py /dev/shm/new-cluster relay

| Peak viewers | p50 | p99 | CPU a slice | Viewers a core | Gateway's peak memory |
|---|---|---|---|---|---|
| 7, with the gateway held to one core | 13.0 ms | 38.8 ms | 4.8 ms | 13.9 | 79 MB |
| 7 | 24.9 ms | 271 ms | 6.7 ms | 9.9 | 77 MB |
| 20 | 14.4 ms | 28.9 ms | 6.2 ms | 10.7 | 149 MB |

To put a whole scenario's viewers behind gateways, give [`bench run`](../../benchmarks/README.md) the option `--gateways N`.

## Beside stalled viewers

Eight viewers of peak slices, alone and beside eight stalled ones, in three alternating runs of 800 slices. A stalled
viewer here is worse than a frozen tab, which stops asking: it grants unlimited credit, keeps asking and never reads.
Timing starts a second after the stall.

| Stalled viewers | p50 | p99 | Worst run's p99 | Longest |
|---|---|---|---|---|
| 0 | 12.5 ms | 17.0 ms | 17.1 ms | 25.2 ms |
| 8 | 12.8 ms | 17.6 ms | 18.2 ms | 23.5 ms |

The gateway's memory peaked at 613 MB.

## Files, boxes and Zarr

    benchmarks/gateway/routes.py /dev/shm/routes/cluster

These are medians of five turns in ms, from three nodes with their disks in memory, on 16 cores that other work kept busy.
The download's bytes are dropped, while the command writes its file.

| Scan | `/export` | `microtome export` | 64 Zarr chunks, six at a time | A box of 60³ | A reformat | A link |
|---|---|---|---|---|---|---|
| 64³ | 14 | 50 | 80 | 2 | 6 | 6 |
| 512² × 150 | 38 | 128 | 53 | 2 | 6 | 7 |
| 512² × 1500 | 260 | 794 | 66 | 2 | 8 | 7 |
| 2520² × 62 | 553 | 907 | 61 | 2 | 8 | 7 |

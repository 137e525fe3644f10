# Fewer cycles a slice

This continues [kernel-overheads.md](kernel-overheads.md). The aim was 0.75 times bd74e83's CPU in `archive`, and 0.85 times when warm. **The first was met on a Zen 3, mostly by [the cache](cache-replacement.md). The second was missed.**
No byte on the wire or on disk changed.

## The result

A quiet 32-vCPU Zen 3 (AVX2) ran 24 nodes with TLS, disks in RAM, no ingests and seed 5109. The builds took turns, and 6 s of each run were scored. No slice was wrong. The new viewers drop a slice that they have left, which counts as infinitely late.

| Scenario, viewers | bd74e83: CPU ms | p99 | Reads | Now: CPU ms | p99 | Reads |
|---|---|---|---|---|---|---|
| `archive`, 20 | 91.2, 91.8 | 441, 308 | 757, 831 | 64.9, 62.0 | 41, 36 | 301, 303 |
| `archive`, 24 | 100.2 | 2,680; 99% late | 824 | 78.4 | 15% late, a third of them dropped or failed | 534 |
| `tenth`, 20 | 52.0, 50.9 | 28, 26 | 25 | 48.4, 46.3 | 27, 25 | 25 |
| `tenth`, 35 | 54.1 | 406 | 39 | 50.7 | 69 | 18 |

Capacity was only bracketed. The cores are the limit in both scenarios, so we estimate 1.1 times in `tenth` and 1.2 in `archive`, against aims of 1.25 and 1.6.

A Zen 5 (AVX-512) with a load of 60 to 130 ran 4 one-thread nodes and 3 viewers on real files. With 300 MB of cache a node, three pairs gave 0.89, 0.93 and 0.80 times the CPU, at 270 reads against 324. With 1,500 MB they gave 0.96, 0.97 and 1.17.
The host drifted by 15% between runs. Scaled by stages that did not change, **the warm ratio there is only 0.96**. By the same scaling, 8ad4ef4 costs 0.99 times bd74e83, so a suspected loss of 2% was not found.

On that machine `tenth` with 4 viewers took 23.8 ms a slice on 3 nodes and 22.8 on 12, one run each, of which the nodes took 16.3. By calculation that is 4 viewers for each vCPU of the nodes, and the Zen 3's 37 ms is 1.8. Small clusters were not loaded to their limit.

## Each stage

CPU ms a slice on the Zen 5, as means of three profiles, not scaled. The floors are estimates for a whole core with warm caches.

| Stage | Warm: bd74e83 | Now | Small caches: bd74e83 | Now | Floor, at 270 reads |
|---|---|---|---|---|---|
| Interpolation | 5.7 | 6.1 | 6.4 | 5.9 | 1.9 |
| Unpacking bricks | 4.2 | 3.8 | 4.9 | 3.7 | 1.6 |
| Listing and fetching bricks | 2.6 | 2.7 | 3.0 | 2.7 | 0.3 |
| Solving rows, both ends | 1.8 | 2.0 | 2.1 | 2.0 | 0.7 |
| Coding tiles | 0.9 | 1.0 | 1.0 | 1.0 | 0.4 |
| Decoding and pasting tiles | 1.5 | 1.5 | 1.6 | 1.4 | 1.0 |
| Checking, decoding and packing blobs | 0.7 | 0.6 | 3.6 | 2.5 | 0.7 |
| The cache | 0.8 | 0.6 | 1.2 | 1.3 | 0.1 |
| Plans, asks and credit | 1.2 | 1.4 | 1.4 | 1.5 | 0.6 |
| Reads' bookkeeping, and allocation | 0.5 | 0.5 | 1.6 | 1.3 | 0.3 |
| TLS | 1.0 | 1.1 | 1.3 | 1.1 | 0.5 |
| The kernel | 3.7 | 3.9 | 7.1 | 5.9 | 2.8 |
| Copies, the benchmark's checks and the rest | 2.2 | 2.2 | 2.3 | 2.5 | |
| All | 26.7 | 27.4 | 37.4 | 32.8 | 10.9 |

On the Zen 3, bd74e83's warm slice was 20% interpolation, 14% unpacking, 8% listing and fetching, 10% the tile code and 6% AES-GCM. Its vCPUs are busy halves of cores, so every instruction counts.

## Each change

Variants of the cut (70147e3 and 2cc913d) were loaded as libraries into live nodes, which gave each few batches to one at random. So all saw the same sleeps and the same host, which `kernel_bench` cannot show. Cells are ms for a slice's cut, from one run each.

| Variant | Zen 5 | Zen 3 |
|---|---|---|
| bd74e83 | 17.7 | 31.9 |
| **Prefetching into the first-level cache** | 16.0 | 32.1 |
| Into the second, and then the first | 17.1 | 32.0 |
| Into the first, not repeated | 16.1 | 33.6 |
| That, but non-temporal; mostly while unpacking; all while sampling | 16.3; 16.7; 15.7 | 33.9; 35.6; 35.0 |
| That, without touching the batch's extents first | 16.8 | 33.5 |
| Bounds on it, with wrong pixels: one extent; a sheet of a few lines; both | 14.5; 14.2; 13.0 | 25.8; 29.1; 21.6 |

| Kept change | Gain by itself, on the Zen 5 |
|---|---|
| The sheet's origin follows the plane, so that all tiles use the same lines | Cut 16.2 to 15.5 ms. [bricks.md](bricks.md) found nothing in this, in a loop that never slept. Also sorting tiles by their phase within a brick gave 15.9 |
| Without GFNI, transposing only a run's low bytes when it has no high ones, and skipping empty groups of bricks | With AVX2 and the two changes above, cut 23.5 to 19.6 ms. By subtraction 1.7 is these two's |
| Decoding and packing a blob eight planes at a time | 6.5 to 7.4 and 8.5 GB/s. With AVX2, 5.2 to 5.2 and 5.5 |
| Blending `uint32` in vectors | Cut 33 to 44 ms down to 29 |
| No blending where every sample is on a voxel's centre | An axial slab's cut 52 and 56 ms, against 38 and 31 |
| A table in place of `ldexp` in a float mean | It was 4% of that slab's profile |

## A new client's first slice

On 240 nodes it needs about 60 key exchanges, and this host's OpenSSL policy makes them P-384, at 3 ms each on one thread. We leave that choice to the host. Handshake steps that are due together now share up to eight threads.
The loop waits for them, so the rules about silence are unchanged. On the Zen 3 the whole command went from 249 to 269 ms down to 166 to 189, in five runs each. On a starved client the slice still outlasts 300 ms, and then also probes
a hundred second holders: before the change we counted 160 connections and 0.9 s.

## Not done

- **Asks by cubes.** Plans, asks, credit and look-ups are 2 ms together, so the whole redesign could gain about 1.3.
- **Another allocator.** Allocation is 0.3 to 0.6 ms, and trimming the heap depends on glibc's. A miss makes two fewer allocations instead.
- **Streaming a blob straight into the cache.** It needs the packed size in the stored format.
- **240 nodes against 24** was still 1.40 on the Zen 3 with the new cache (75.7 ms, against bd74e83's 54.0 on 24). Of the 22 ms, about 8 were threads that serve no slice: upkeep, scrubbing and ingests' writes. About 3 were 70 more reads, and
  most of the rest wake-ups and cold caches. So much of it is a cost for each node and second, and not for each slice.
- **VAES without AVX-512** would save up to 3% on a Zen 3. Debian 12's libraries lack it.
- Extents are no longer aligned to pages, so a tile may touch one more. That may be why the Zen 5 shows half of the gain that the variants promised. It was not measured.
- VTK and TensorStore were not rerun, nor real scans timed through each interface.

**With admission, hot scans and arriving scans** (9d1bafe, a new seed, three turns with bd74e83, TLS, disks in memory). The gains were smaller than above. With 20 viewers,
`archive` took 0.81, 0.79 and 0.69 times the CPU, and `tenth` 0.94, 0.96 and 1.00. The host took CPU from three of the six runs. Whether the rest is the ingests or the new code was not separated.

# Giving TensorStore its best settings

**Problem.** A comparison with a chunk client is easy to win unfairly. Reading a slice's chunks through TensorStore's
own cache copies every chunk out again for every slice, which no real viewer would do. So the script keeps decoded
chunks itself, asks only for the missing ones, and does not charge for working out which those are.

**Settings tried**, on a 1024³ phantom with 1024² slices, on a busy machine. CPU is in ms a slice.

| Chunk, codec | Threads, connections | Scrub | Rotate | Jump | MB in a jump |
|---|---|---|---|---|---|
| 64³, none | 4, 8 | 17.4 | 15.7 | 214 | 81 |
| 64³, none | 1, 2 | 13.4 | 14.2 | 176 | 81 |
| 64³, none | 16, 32 | 16.8 | 17.5 | 203 | 81 |
| 64³, LZ4 | 4, 8 | 14.5 | 13.8 | 150 | 49 |
| 64³, zstd | 4, 8 | 16.1 | 15.6 | 382 | 45 |
| 32³, none | 4, 8 | 32.5 | 28.1 | 271 | 57 |
| 128³, none | 4, 8 | 12.1 | 11.9 | 345 | 98 |

We took 64³ with LZ4, and the thread counts that cost the least CPU. More threads would shorten its wait. We had
expected raw chunks to be cheapest; LZ4 saves more in the socket than it costs to decode.

**What went wrong.** Microtome's first figure for a scrub was 97 to 119 ms, against 45 for a rotation that reads twice
as many extents. We blamed start-up work. `perf` showed 70% of the nodes' time in the kernel, zeroing the cache's pages
at their first touch; the same scrub then cost 38 ms. Both sides now make one unreported run first, and the peer's
allocator keeps what it frees. That changed the peer's figures little.

**Result.** TensorStore spends a little less CPU on a scrub, before it interpolates. The table is in `runs/peers-and-chaos.md`.

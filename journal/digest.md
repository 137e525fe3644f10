# What the digest costs an ingest

A digest must not depend on how an ingest divides its work, so it sums a hash of each extent. That needs each extent dense, and its rows lie far apart in a block.
These are shares of the client's CPU in `perf`, and its median user time against release 0.4.1, for a phantom of 328 MB on two cores of a busy machine.

| Design | Making the extent dense | User time |
|---|---|---|
| A pass of its own, with `memcpy` for each row | About 10% | 29% more |
| One gather with copies of constant length, shared with the codec | 14%, less 4% saved in the codec | 30% more |
| Hash the codec's own dense copy | Nothing for a whole 16-bit extent | 9% more |

The second gained nothing. We had blamed the calls, but the cost is cache misses, and the codec's gather prefetches.

What is left is XXH3 with SSE2, at 3.6% of the client's CPU. Debian 12's library has an AVX2 version, which was not tried.

The cost was then won back elsewhere. Window samples are loaded directly, and a call sends a large batch from its own buffer, which took `memmove` from 9.3% of the client's CPU to 5.9%.
These are the medians of nine runs by turns, in CPU seconds, on two cores of a busy machine. Single runs differed by up to 25%.

| | 0.4.1 | Before the batches' change | After |
|---|---|---|---|
| A raw file of 210 MB | 0.369 | 0.355 | 0.356 |
| A phantom of that size | 0.311 | 0.324 | 0.315 |
| A raw file of 5 MB | 0.071 | 0.068 | 0.067 |

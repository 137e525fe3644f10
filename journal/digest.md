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

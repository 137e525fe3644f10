# What the fixes after 0.6.0 cost

Each pair took turns, three runs each, on a fresh guest with 32 vCPUs of an AMD EPYC (family 25), with TLS. The slices are `tenth --seed 30529 --viewers 20 --seconds 11`.
The two halves had different guests and different clusters for the ingests, so compare only within one.

| | 57828849 (0.6.0) | e9f83638 (0.7.0) | 57828849 | d87b4e03 (0.7.1) |
|---|---|---|---|---|
| p99, ms | 25.0, 26.1, 25.5 | 24.0, 25.4, 24.9 | 28.0, 70.0, 25.8 | 24.8, 25.9, 26.3 |
| CPU a slice, ms | 51.7, 51.5, 50.5 | 49.2, 51.0, 50.6 | 54.5, 67.9, 51.8 | 53.9, 53.4, 53.9 |
| Ingest of 1500 × 1500 × 600, s | 1.19, 1.29, 1.21 | 1.25, 1.23, 1.22 | 1.31, 1.34, 1.26 | 1.60, 1.53, 1.26 |
| 50 small ingests, s | 4.90, 5.64, 4.64 | 5.36, 5.02, 5.36 | 7.21, 7.93, 7.48 | 10.36, 9.75, 7.82 |

Slices show no cost. The host took 77 CPU-seconds from the run with a p99 of 70 ms.

**Ingests were slower in two runs of three:** by the medians, 17% for the large one and 30% for the small ones. The third pair was level.
We suspected the synced audit line, the call that checks the copies, and the thread that an ingest has gained since 0.6.0.

**Seven more turns did not bear that out.** They timed only ingests, on another guest, with 57828849 against c9da7ea2. The guest slowed as it ran, for both.

| | 0.6.0 | 0.7.1 |
|---|---|---|
| The first of three large ingests, s | 2.73, 2.83, 3.08, 2.78, 2.94, 3.30, 3.35 | 2.61, 2.95, 2.74, 3.12, 2.98, 3.17, 3.24 |
| 50 ingests of 64³, s | 8.2, 9.2, 10.0, 10.0, 9.0, 10.7, 10.1 | 9.1, 10.4, 10.2, 9.7, 10.7, 11.2, 9.6 |

The medians rose by 1% and 3%, well inside 0.6.0's own range. Pair by pair, the small ingests took from 5% less to 19% more, and 6% more on average. So there may be a cost of a few percent. Three runs were too few to say more.

The runs have no token with a prefix, no long curve, no repeated share and no import, so they say nothing of those fixes.

Against 0.4.1, 0.6.0 had these figures:

| | 0.4.1 | 0.6.0 |
|---|---|---|
| `tenth`: p99, ms | 27, 32, 26 | 28, 26, 26 |
| CPU a slice, ms | 56, 59, 54 | 55, 53, 52 |
| `archive`: p99, ms | 263, 321, 272 | 37, 52, 40 |
| CPU a slice, ms | 84, 86, 90 | 67, 65, 65 |

## 0.7.2

Four turns of 57828849 and 01e05e2f, by the first method, on another such guest. The last row times 50 `slice` commands with a token that has a prefix.

| | 0.6.0 | 0.7.2 |
|---|---|---|
| p99, ms | 26.0, 27.8, 27.4, 27.8 | 26.2, 26.5, 27.1, 27.0 |
| CPU a slice, ms | 53.3, 55.9, 54.2, 55.0 | 52.5, 52.9, 53.8, 55.9 |
| Ingest of 1500 × 1500 × 600, s | 1.34, 1.37, 1.33, 1.38 | 1.33, 1.31, 1.45, 1.39 |
| 50 small ingests, s | 7.97, 7.94, 8.03, 8.22 | 7.82, 7.58, 8.44, 8.69 |
| 50 first slices with a prefix, s | 3.93, 4.10, 3.93, 4.00 | 3.76, 3.52, 3.96, 3.96 |

No median is more than 2% worse. Python arrays, imports and backups were not timed.

Four more turns timed 2297f7c7, which has most of the release's later fixes, on another such guest.

| | 0.6.0 | 0.7.2 |
|---|---|---|
| p99, ms | 25.1, 25.8, 25.5, 25.8 | 25.0, 25.7, 27.4, 26.4 |
| CPU a slice, ms | 51.5, 52.0, 52.6, 51.8 | 53.4, 52.0, 54.3, 53.9 |
| Ingest of 1500 × 1500 × 600, s | 1.26, 1.21, 1.21, 1.25 | 1.21, 1.25, 1.27, 1.28 |
| 50 small ingests, s | 5.35, 5.08, 5.54, 5.59 | 5.52, 5.07, 5.73, 5.95 |

The medians are 2 to 3% worse, and the worst pair 7%. The turns were also to time Python, but the guest had no NumPy.

# Earlier comparisons between commits

These stood in [the comparisons](runs/beside-earlier-commits.md) until newer code replaced them. The method is the same, on Zen 3 guests. The traces were
`tenth --seconds 20` with `--seed 301 --viewers 15 --habits explorer`, `--seed 303 --viewers 30` and `--seed 302 --viewers 40`. Times are in ms.
When the vCPUs waited 120 to 265 s in a run for the host's, 20 viewers had a p99 of 136 to 2,198 (three runs of 11800a5).

## Beside the baseline, 530fa53

| Viewers | Commit | p50 | p99 | p99.9 | Jumps' p99 | CPU | Nodes | Clients | Reads | Ingest, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 15 | 530fa53 | 30.4 | 1,935 | 2,298 | 1,428 | 96.1 | 62.5 | 25.8 | 89 | 106 |
| | f2a5740 | 14.6 | 25.1 | 30 | 25 | 56.0 | 41.5 | 11.1 | 28 | 107 |
| | 530fa53 | 22.9 | 48.1 | 61 | 43 | 77.6 | 51.7 | 19.3 | 76 | 107 |
| | f2a5740 | 12.9 | 23.1 | 30 | 30 | 52.2 | 38.9 | 10.0 | 28 | 107 |
| | 530fa53 | 21.9 | 47.8 | 57 | 50 | 77.2 | 52.1 | 18.4 | 76 | 107 |
| | f2a5740 | 12.9 | 24.4 | 29 | 26 | 51.9 | 38.7 | 10.0 | 28 | 107 |
| | **Ratio** | **0.56** | **0.51** | **0.49** | **0.52** | **0.67** | **0.75** | **0.52** | **0.37** | **1.00** |
| 40 | 530fa53 | 10,389 | 16,989 | 17,896 | 17,354 | 102.5 | 64.1 | 33.9 | 107 | 55 |
| | f2a5740 | 2,778 | 6,287 | 6,960 | 5,413 | 66.9 | 48.9 | 15.4 | 65 | 83 |
| | 530fa53 | 6,960 | 11,680 | 12,001 | 10,533 | 87.3 | 55.7 | 27.9 | 103 | 65 |
| | f2a5740 | 2,067 | 5,817 | 7,088 | 5,208 | 64.3 | 47.2 | 14.7 | 64 | 86 |
| | 530fa53 | 7,054 | 12,324 | 12,750 | 11,615 | 88.1 | 56.5 | 27.9 | 101 | 67 |
| | f2a5740 | 2,214 | 5,775 | 6,984 | 5,340 | 63.3 | 46.1 | 14.9 | 62 | 86 |
| | **Ratio** | **0.31** | **0.47** | **0.55** | **0.46** | **0.73** | **0.84** | **0.53** | **0.63** | **1.31** |

During the baseline's first run at both loads, the vCPUs waited 47 s in all for the host's. In the others they waited 2 to 8 s.

## Beside release 0.1.0, c6fdf5a

| Viewers | Commit | p50 | p99 | p99.9 | Jumps' p99 | CPU | Nodes | Clients | Reads | Ingest, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 15 | c6fdf5a | 15.7 | 33.0 | 45 | 38 | 64.3 | 48.4 | 12.1 | 80 | 107 |
| | ae2c600 | 13.8 | 24.1 | 29 | 24 | 54.7 | 41.0 | 10.5 | 28 | 107 |
| | c6fdf5a | 14.9 | 29.4 | 37 | 32 | 60.2 | 45.0 | 11.7 | 76 | 107 |
| | ae2c600 | 13.1 | 23.5 | 37 | 24 | 53.0 | 39.8 | 10.0 | 29 | 107 |
| | c6fdf5a | 15.0 | 32.4 | 40 | 35 | 61.5 | 46.2 | 11.8 | 76 | 107 |
| | ae2c600 | 12.4 | 23.2 | 28 | 28 | 51.0 | 38.3 | 9.7 | 28 | 107 |
| | **Ratio** | **0.87** | **0.73** | **0.71** | **0.68** | **0.86** | **0.86** | **0.85** | **0.37** | **1.00** |
| 30 | c6fdf5a | 2,264 | 5,043 | 5,468 | 4,195 | 82.0 | 59.1 | 19.5 | 92 | 87 |
| | a326faf | 22.7 | 62.0 | 80 | 74 | 57.5 | 41.8 | 13.0 | 11 | 106 |
| | c6fdf5a | 1,107 | 3,216 | 4,072 | 3,335 | 76.6 | 55.9 | 17.8 | 88 | 94 |
| | a326faf | 19.1 | 45.2 | 58 | 35 | 54.2 | 39.6 | 12.1 | 11 | 106 |
| | c6fdf5a | 1,600 | 4,125 | 4,494 | 3,309 | 78.9 | 57.3 | 18.6 | 88 | 91 |
| | a326faf | 22.9 | 65.2 | 84 | 74 | 57.7 | 42.0 | 13.0 | 11 | 106 |
| | **Ratio** | **0.01** | **0.02** | **0.02** | **0.02** | **0.73** | **0.73** | **0.70** | **0.12** | **1.16** |
| 40 | c6fdf5a | 5,232 | 9,726 | 10,396 | 9,718 | 79.4 | 57.3 | 19.2 | 106 | 69 |
| | ae2c600 | 2,093 | 4,864 | 5,368 | 4,669 | 63.6 | 47.0 | 14.3 | 62 | 87 |
| | c6fdf5a | 3,690 | 7,823 | 8,099 | 7,031 | 72.7 | 53.4 | 17.0 | 100 | 76 |
| | ae2c600 | 2,028 | 5,930 | 6,923 | 4,377 | 63.5 | 47.5 | 13.8 | 62 | 86 |
| | c6fdf5a | 4,237 | 8,604 | 9,439 | 9,486 | 75.1 | 55.0 | 17.7 | 99 | 73 |
| | ae2c600 | 2,181 | 5,380 | 5,783 | 5,370 | 64.2 | 47.6 | 14.3 | 59 | 86 |
| | **Ratio** | **0.49** | **0.63** | **0.61** | **0.49** | **0.85** | **0.86** | **0.81** | **0.62** | **1.18** |

The runs at 30 viewers were on a second guest. The vCPUs waited 21 s in the release's first run there, and 1 to 4 s in the others.

Part of the gain comes from [smaller extents in memory](bricks.md), with which these scans nearly fit the caches. An archive
far larger than its caches will gain less.

## 4f172ff beside the baseline

Seeds 608 and 609, on a Zen 3 guest.

| Viewers | Commit | p50 | p99 | p99.9 | Jumps' p99 | CPU | Nodes | Clients | Reads | Ingest, MB/s | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 15 | 530fa53 | 26.7 | 1,159 | 1,422 | 247 | 88.2 | 58.3 | 22.5 | 74 | 106 | 108 |
| | 4f172ff | 13.3 | 23.1 | 32 | 24 | 50.6 | 37.3 | 10.1 | 34 | 107 | 4 |
| | 530fa53 | 22.0 | 47.0 | 59 | 47 | 73.4 | 48.6 | 18.3 | 64 | 106 | 2 |
| | 4f172ff | 13.7 | 24.2 | 30 | 26 | 52.5 | 38.7 | 10.5 | 34 | 107 | 24 |
| | 530fa53 | 21.9 | 44.7 | 55 | 54 | 72.2 | 47.8 | 18.1 | 65 | 106 | 5 |
| | 4f172ff | 13.6 | 22.3 | 28 | 29 | 51.6 | 38.0 | 10.3 | 34 | 107 | 12 |
| | **Ratio** | **0.62** | **0.49** | **0.51** | **0.48** | **0.70** | **0.78** | **0.56** | **0.52** | **1.00** | |
| 40 | 530fa53 | 10,428 | 15,995 | 17,114 | 14,796 | 95.9 | 59.8 | 31.7 | 104 | 57 | 108 |
| | 4f172ff | 1,469 | 5,028 | 6,178 | 4,061 | 61.2 | 44.3 | 14.4 | 59 | 88 | 4 |
| | 530fa53 | 6,190 | 10,779 | 11,369 | 10,004 | 83.7 | 53.4 | 26.7 | 97 | 69 | 2 |
| | 4f172ff | 2,713 | 6,356 | 6,840 | 4,810 | 65.8 | 47.2 | 16.0 | 55 | 82 | 24 |
| | 530fa53 | 6,654 | 10,750 | 11,446 | 10,701 | 84.4 | 53.8 | 27.2 | 100 | 65 | 5 |
| | 4f172ff | 1,761 | 5,247 | 5,950 | 5,039 | 61.4 | 44.3 | 14.7 | 57 | 88 | 12 |
| | **Ratio** | **0.26** | **0.49** | **0.54** | **0.45** | **0.73** | **0.82** | **0.54** | **0.56** | **1.35** | |

# The last check of 0.7.2

CI refused cc06791d, the first form of this release, for [one late refusal](../bugs/a-refusal-waited-for-the-catalog-that-gave-it.md). After the fixes that followed, a model that had written none of them checked e21e4152 as a tester.

| Check | Result |
|---|---|
| A record of 15 clients on six nodes with TLS, under faults | No breach. The slowest failed read took 1.60 s. On 77e5811a, one open had failed after 2.10 s in a full restart, which is a known issue |
| A rolling upgrade from 0.6.0 under load | No request failed, and all 34 scans and 18 deleted versions matched |
| Restoring a backup of 0.6.0 | Only the times of the ingests differed |
| `./run demo` in a fresh clone | It passed |

The record touched 100 of the 119 promises that had been listed, 23 of them with only one to three entries. It had no receiver, no nginx, no packages and few file formats. Its largest cluster had nine nodes.

## Leads

Each was seen once, and has not been traced.

- A slice failed as `unavailable`, since both holders lacked an extent, 1 to 2 s after both had been restarted and just before they rejoined. Nothing was lost.
- With cc06791d, a new cluster of six was killed seconds after `status --check` had passed. It had no quorum when it was restarted without two nodes. Its fifth voter may still have been a learner. [It was traced later](../bugs/check-passed-before-six-could-lose-two.md).
- With TLS, on a host with a load of 180, two listings took over 12.5 s. That was with a change that was then taken out.

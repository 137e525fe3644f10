# The check of outages timed out on starved cores

**Found by** a model as tester before 0.6.0. In three of six runs of `tests/promises/run.py --outages`, an ingest or the healing timed out, and nobody traced it.
Five of those runs had shared four cores, three of the six had `--surge`, and their logs are gone. Another model repeated them with 0.6.0, guessing each seed's options.

| Runs, on three cores that others also used | Result |
|---|---|
| Seeds 88400 to 88404 at once, three with `--surge` | In two, both with `--surge`, an ingest failed after 48 s, **before the first fault**. The other three healed, one of them only after eight minutes in all |
| Seeds 88100, 88400 and 88401 at once | All healed. The power cut of 88401 took 62 s from its start |
| Seed 88401 alone | Every check passed, and the whole run took 96 s |

**Cause.** The machine was too small for five clusters. In 10 s, each cluster's catalog members together ran for 1 to 2.5 s, while their threads waited for a core for 66 to 136 s in all.
A read of the catalog needs several of them in turn, and then takes over the 1.45 s that a client gives it. An ingest asks again for 40 s and gives up with "no node answered".
That is the known issue of a starved catalog, and neither the outages nor the checker's limits are at fault. No run lost a scan or gave wrong voxels.
A timeout of the healing did not recur, so the same cause is only likely for that. The logs show repairs put off again and again for "no quorum answered".

**Fix.** No limit changed. Run one cluster at a time. Each run now prints how long its nodes waited for a core, and a healing that times out prints `status`.

**Wrong guess.** We expected a repair that stands still after one of these faults. None did.

**Test.** `tests/system/test_promises.py` now also runs three of these faults with TLS, edits and statistics, and `edits.py` for 20 s. On three shared cores, side by side, the first passed 9 runs of 9 in 123 to 166 s,
and the second 17 of 17 in 39 to 83 s. The three faults are files lost from a stopped node, `can-stop` beside a wiped one, and an ingest in shares with a fault between them.
Power cuts and destroyed racks are left out, since a late `unavailable` after a restart with TLS is a known issue and would fail the test now and then.

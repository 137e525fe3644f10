# Seeds past those that the tests run

The tests run a few dozen seeds of each random schedule of the control plane. We had not run more since the fixes after 0.6.0.

**How we came to look.** `plant_bugs.py` reported that seed 186 caught three unrelated planted bugs, each by the same invariant. That seed failed with nothing planted. So those three were not shown to be caught. We stopped that run after 10 of its 96 bugs.

Seeds 1 to 1,000 of all ten schedules then gave five failures:

| Seed | Invariant | Cause |
|---|---|---|
| 815 | `needed_copy_is_never_freed` | [A bug in the rebuild](../bugs/a-freed-ingest-committed-in-another-old-catalog.md) |
| 661 | `saved_share_is_kept` | [A bug in drafts](../bugs/a-drafts-serial-repeated-after-the-catalog-fell-back.md) |
| 186, 819 | `deleted_versions_expire` | The test. Its operator founded a blank cluster before any node had started, which does nothing. It now waits for them. We first blamed its idea of a blank disk |
| 655 | `cluster_heals` | The test. After it had destroyed the catalog and every commit record, it expected a number back that had only been reserved, under a name that never had a scan. No extent exists beside which that could be kept |

With those mended, seeds 1,001 to 2,000 passed. Of about 200 more, **2,183 breaks `seen_version_is_marked_twice`**. That was [a repeated commit after a rename](../bugs/repeated-commit-reported-another-names-number.md).

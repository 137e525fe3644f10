# A script that filled four nodes had not ended after 900 s

**Found by** a model as tester, once, beside other load. The script makes up to 200 ingests, ignores their failures, and stops when `status` shows three of four nodes full.

**What we found.** We timed each ingest of that loop. The 30 that were stored took at most 1.1 s each. The next took 60.1 s and failed, since "an ingest needs two live nodes with free space". That is the minute for which an ingest [waits for nodes that it needs](../../docs/commands.md).
Fifteen such failures, while `status` showed fewer than three nodes full, would explain the 900 s. We did not see that state, so this is the likely cause and not a proven one.

**No change.** Nothing hung and nothing was lost. The wait is meant: a node that is full may be about to free what has moved or been deleted.

# A gateway's export does not make a lost extent of a reduced level again

**Found by** a model as tester, from a lead. With both copies of one extent of level 1 spoilt, a direct export of that level succeeded in 1.9 s. The same export through a gateway failed as `unavailable` in 1.5 s.

**Cause.** The direct export falls back on the level below (`BoxReader::rebuild`). A gateway's download is made of ordinary boxes, which only read what is stored.

**Still open.** No fix was written. The error is the one that the fourth promise asks for, and nothing is wrong or lost. The direct export pays for its fallback by not looking ahead in reduced levels, so copying it would make a gateway report a real outage late. Export directly, or export level 0.

**Test.** `test_an_export_makes_a_lost_extent_of_a_reduced_level_again[gateway]` is expected to fail.

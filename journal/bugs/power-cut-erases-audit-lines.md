# A power cut erased the audit lines of confirmed changes

**Found by** a model as tester. Five purges and a new admin token outlasted a power cut, and none had a line.

**Cause.** The log was flushed only to the page cache.

**Fix.** A change's line is synced before the change, with the file's entry in its folder. Other lines are synced every 3 s, and
before a rotation.

**Test.** No test in the suite cuts the power. `test_a_node_that_cannot_log_makes_no_change_but_revokes` covers the same writer.

**Cost.** One sync of the node's folder for each change, including an ingest's commit. It was not measured.

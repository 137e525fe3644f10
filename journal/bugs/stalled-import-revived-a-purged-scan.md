# A stalled import brought back a purged scan

**Found by** a model as tester. One import stalled. Another stored the scan, a user purged it, and the first then committed.

**Cause.** Removals were looked up only before the upload.

**Fix.** They are looked up again after the last read, under any name. The commit itself requires that its own name has not changed since
the ingest began.

**Test.** `test_a_stalled_import_revives_no_purged_scan`, which fails on 0.6.0.

**Cost.** One more search for each new scan.

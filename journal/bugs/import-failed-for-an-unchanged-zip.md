# An unchanged zip file failed on every repeat

**Found by** a model as tester. After `set --tag patient_key=…` had corrected a scan, each import of its zip file reported another
patient.

**Cause.** The stamp that shows files to be unchanged was that of the unpacked copies, which are new in every run.

**Fix.** The zip file's own stamp is used. Scans that 0.6.0 stored lack it, and are still reported.

**Test.** `test_an_unchanged_zip_is_skipped_though_its_scan_has_another_patient_now`, which failed before the fix.

**Cost.** None.

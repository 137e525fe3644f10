# Two tests of `import` shared their series' UIDs

**Found by** a whole run of the checks: two cases of `test_purged_images_do_not_return_among_others_under_another_patient_id` could not import their first series.

**Cause.** The tests were wrong. Two that were written at the same time chose the series 280 and 281, and their file shares one cluster. Each had been repeated alone, or spread over several clusters.

**Fix.** The test of zip parts uses other numbers. No assertion changed.

**Test.** The whole file in one process, which failed before.

**Cost.** None.

# `import` skipped another patient's series as removed

**Found by** a model as tester. After a purge, a series of another patient with the same study and series UIDs was skipped with exit 0. A second echo beside a removed first was reported, and never stored.

**Cause.** A name remembered only a hash of the UIDs.

**Fix.** It also remembers a likeness of the patient and the voxels. [The design](../comparing-files-with-scans.md#the-patient) has the rule. Of several echoes, the one with those voxels is the removed one, and the others are stored.

**Test.** `test_another_patient_with_the_uids_of_a_purged_series_is_stored` and `test_a_second_echo_is_not_taken_for_the_removed_first`, which fail on 0.7.0. Another test sends the purged images again under another Patient ID.

**Cost.** One more catalog call for a new DICOM scan. Another patient's series with fewer slices than the purged one is reported, and needs `ingest`. This fix let purged images return, which [was mended](purged-images-returned-under-another-patient-id.md).

**What failed.** The first likeness had no depth. So a part of a purged series was stored again if it came under another Patient ID.

# An import replaced one patient's series by another's

**Found by** a model as tester. An exporter numbered its UIDs afresh for each patient. The second patient's voxels were stored under the
first one's pseudonym.

**Cause.** Slices were compared only by their UIDs, and a new version inherited the pseudonym.

**Fix.** The catalog compares the Patient ID with the pseudonym, and growth needs the earlier voxels. A second scan with the same UIDs gets
an id of its own, so that each can be purged.

**Test.** `test_two_patients_with_the_same_uids_are_stored_and_purged_apart`, which fails on 0.6.0.

**Cost.** One more search for each scan whose voxels are compared.

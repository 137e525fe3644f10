# `--adopt` forgot purged imports

**Found by** a model as tester. Both clusters had purged a series under one name. After `--adopt` and a restore, `import` stored
the first again.

**Cause.** The cluster's list for a name replaced the folder's.

**Fix.** The lists are merged. Only the hash of the scan that has the name now is taken out, for an undelete.

**Test.** `test_adoption_adds_to_the_record_of_purged_imports`, which fails on 0.6.0.

**Cost.** The list grows by one number for each ended import.

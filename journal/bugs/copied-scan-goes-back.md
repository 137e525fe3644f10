# A copy of a Python scan gave an older version than its client had shown

**Found by** a model as tester. After `copy.deepcopy(scan)`, as a data set for validation makes, the copy cut version 1 for up to a second after the client had shown version 2.

**Cause.** A copy has a connection of its own, so that closing the client does not end it. It was given the client's floor only once.

**Fix.** All connections that stem from one `connect` share their floors within a process.

**Test.** `test_a_copy_of_a_scan_is_never_behind_its_client`. It fails on 0.6.0.

**Cost.** None that was measured.

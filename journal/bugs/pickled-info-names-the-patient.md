# A pickled `info` held the patient's name

**Found by** a model as tester. A data set that kept its listing saved every name in it.

**Cause.** Only `Scan.__reduce__` left the attributes out.

**Fix.** `ScanInfo` does too. Copies, and what `multiprocessing` sends, stay whole: Python's `copy` would otherwise use the same reduction, and silently drop them.

**Test.** `test_a_saved_description_does_not_name_the_patient`. It fails on 0.6.0.

**Cost.** None that was measured.

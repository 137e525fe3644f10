# A scan shown under another patient's name

**Found by** a model as tester, which had written none of the code.

1. A replacement inherited every attribute that its input lacked. DICOM gives a key for the pseudonym, and the inherited pseudonym won over it. So another patient's series kept the old pseudonym, name and id. An input that names its patient now inherits none of the three.
2. DICOMweb took a study's patient from its first scan. Searches now give one result for each patient of a study.
3. A writer without the identity grant could replace a scan, keep its withheld attributes, and overwrite one with a tag. The commit now refuses that.

**Tests.** `test_two_patients.py`. Each of the three failed before its fix.

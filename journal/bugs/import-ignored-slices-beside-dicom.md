# Slices beside a DICOM scout were ignored

**Found by** a model as tester. Thirty TIFF slices were called no scan, with exit 0.

**Cause.** Any DICOM image in a folder made all its pictures previews.

**Fix.** Pictures are slices if they outnumber the DICOM images three times, which is where `ingest` begins to doubt.

**Test.** `test_slices_beside_a_dicom_scout_are_stored`, which fails on 0.6.0.

**Cost.** None that was measured.

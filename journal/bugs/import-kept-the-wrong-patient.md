# A corrected Patient ID was skipped, and its files were deleted

**Found by** a model as tester. A series was sent again under the right patient. It stayed under the wrong one.

**Cause.** A copy was known by two UIDs, the geometry and the voxels.

**Fix.** The patient and the files' attributes are compared too. A difference is reported, and the files stay until the scan agrees. Moving
the scan unasked was rejected, since nothing says which of two sendings is right.

**Test.** `test_a_corrected_patient_id_is_reported_until_the_scan_has_it`, which fails on 0.6.0.

**Cost.** None that was measured.

The first fix missed a correction that arrives in two halves. The first half became a scan, which then grew, and the wrong patient's scan
was reported no more. A scan with the same voxels under another patient now counts before any other.

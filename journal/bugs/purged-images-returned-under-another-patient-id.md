# Purged images returned under another Patient ID

**Found by** a model as tester, before the release. A series was purged, and came again with a corrected Patient ID. `import` stored it, with exit 0, if the purged scan had been one pass of it, had been resampled, or only overlapped it. Release 0.7.0 skipped all three.

**Cause.** The fix that [stores another patient with the same UIDs](import-took-another-patient-for-a-purged-one.md) took a series for another's unless a run of its planes had the purged scan's CRC. It acted on an absence.

**Fix.** `import_ends` holds the CRCs of a scan's end images, each read by itself so that no option or other slice alters it. The catalog keeps 22 bits of each when the scan goes. A series that has one of them is reported, and so is any if they are not known.

**Test.** `test_purged_images_do_not_return_among_others_under_another_patient_id`. Its three cases stored the images without the fix.

**Cost.** Two more images are decoded for each DICOM scan that is stored. Another patient with the same UIDs is reported, and needs `ingest`, if both series have an equal blank end, if the files are multi-frame, or if an earlier release imported the first.

**What is left.** A series that has as many slices as the purged one, and neither of its end images, is stored even if it has some from the middle.

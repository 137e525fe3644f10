# A purged part of a series returned inside another part

**Found by** a model as tester. Two halves of a series were imported apart, and one was purged. An import of both made the other half grow over it, with exit 0. Folders did this in 0.7.0, and zip files began to once they were joined.

**Cause.** A DICOM scan that grew never asked the catalog what had been removed.

**Fix.** Before a DICOM scan is replaced, the importer looks up the ids that another part would have had: that of the UIDs, and one for each new plane. It reports the files if they have such a part's images.

**Test.** `test_a_purged_part_of_a_series_does_not_return_inside_another_part`, whose story stored the images without the fix. `test_a_part_of_a_series_grows_beside_a_purged_one` is its control.

**Cost.** One catalog search for each new plane of a series that grows. If a release before 0.7.1 removed the first part, any growth of the others is reported.

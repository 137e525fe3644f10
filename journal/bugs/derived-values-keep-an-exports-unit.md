# Derived values kept an export's unit

**Found by** a model as tester. Uptake values that another tool saved under the header of a NIfTI export in Bq/ml were stored as Bq/ml.

**Cause.** Tools keep the extension, and only the header showed whether it still held.

**Fix.** The extension has the scan's checksum beside a unit or an inverted polarity. The reader takes a pass over the voxels, and drops
both, with a doubt, if they differ. An export with no checksum keeps them, with a doubt. Those are a box, a level, a slice and any export
of an earlier release, since a stream's header precedes its voxels.

**Test.** `test_values_derived_from_an_export_do_not_silently_get_its_unit` was an expected failure.

**Cost.** Such a file is read once more by each ingest, share and dry run. An export in which one voxel was edited loses its unit too.

**Not mended.** A Zarr export has the same fault. Its digest covers every level, and each share would have to read all of what may be
terabytes before it could begin. `test_values_written_into_a_zarr_export_do_not_silently_get_its_unit` shows it.

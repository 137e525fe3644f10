# Derived values kept an export's unit

**Found by** a model as tester. Uptake values that another tool saved under the header of a NIfTI export in Bq/ml were stored as Bq/ml.

**Cause.** Tools keep the extension, and only the header showed whether it still held.

**Fix.** The extension has the scan's checksum beside a unit or an inverted polarity. The reader takes a pass over the voxels, and drops
both, with a doubt, if they differ. An export with no checksum keeps them, with a doubt. Those are a box, a level, a slice and any export
of an earlier release, since a stream's header precedes its voxels.

**Test.** `test_values_derived_from_an_export_do_not_silently_get_its_unit` was an expected failure.

**Cost.** Such a file is read once more by each ingest, share and dry run. An export in which one voxel was edited loses its unit too.

**Zarr** had the same fault, and now has the same check. Its export turns the voxels and writes them in parallel, so the scan's CRC does not
serve. It records a sum of their hashes, which any order gives, and which outlasts new chunks or another compressor. The digest of its files
would not. A `units` attribute of the array holds in any case. `test_values_written_into_a_zarr_export_do_not_silently_get_its_unit` was an
expected failure, and in its stricter form was seen to fail on 0.7.1. With a unit or a polarity, the export hashes each voxel, and each ingest, share and dry run reads the array once more.
For a huge export in many shares that is dear, which is why it was at first left open.
For 256 MiB in RAM, an ingest took 1.4 and 1.7 s against 0.9 s without the check.
Earlier exports, backups' copies and copies from a gateway have no sum, and get a doubt.

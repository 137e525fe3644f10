# An import put the next patient's file in the last one's place

**Found by** a model as tester. A converter wrote each scan to one path. The second became version 2 of the first, under its name and tags.

**Cause.** A known path was taken for proof that the file was a later state of the scan.

**Fix.** By [the one comparison](../comparing-files-with-scans.md) only growth replaces. Other voxels become another scan, with a note.
`--replace-changed` keeps the old way.

**Test.** `test_other_voxels_at_a_known_path_are_another_scan`, which fails on 0.6.0.

**Cost.** Those who correct files in place need the option.

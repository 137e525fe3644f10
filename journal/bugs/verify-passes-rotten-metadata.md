# `--verify` passed a copy whose intercept had rotted

**Found by** a model as tester. With one bit flipped in `0/.zattrs`, `ingest` of the verified copy stored -1124 for -1024.

**Cause.** The check covered only the voxels.

**Fix.** It compares all four files of metadata with what the scan's description gives. The image's own digest would not do, since
that of a resumed copy covers only its last run.

**Test.** `test_verify_replaces_a_copy_whose_metadata_has_rotted`, which fails on 0.6.0.

**Cost.** If a release changes that metadata, `--verify` copies each scan once more.

# `import` took two sparse Zarrs for one

**Found by** a model as tester. Two masks had the same object at the same place in different chunks. The second was skipped as stored, with exit 0. The script
passes on 0.6.0.

**Cause.** A source's id covers its files' bytes and not their names, and an equal id was trusted unread. A chunk's name is its place.

**Fix.** The attribute `import_chunks` holds a digest of the names. If it differs, the voxels are compared. The id stays as it
was, since removals by earlier releases are known only by it. A removal keeps 16 bits of the digest, and a scan that has none is compared by its voxels.

**Test.** `test_the_same_chunk_in_another_place_is_another_scan`, `test_a_chunk_of_a_removed_scan_in_another_place_is_another_scan` and
`test_a_chunk_in_another_place_is_not_taken_for_an_earlier_releases_scan`, which fail on 0.7.0.

**Cost.** One more attribute for Zarr, N5 and precomputed. Such a twin is still skipped if an earlier release stored the first, and
that has been removed. My first try added the digest to `import_facts`, and the test still failed, probably since empty parts are dropped there.

# A plain memory map with a fingerprint was read only once

**Found by** a model as tester. `np.frombuffer(mmap.mmap(...))` that was written during its ingest was stored without an error. The manual says that memory maps are read twice, even with a `fingerprint`.

**Cause.** Only `np.memmap` was known for a memory map. Reading every array twice had mended the case without a fingerprint.

**Fix.** An array whose memory belongs to any `mmap` counts as being in storage.

**Test.** `test_a_plain_memory_map_that_changes_is_refused_despite_a_fingerprint` failed without the fix.

**Cost.** Such an array is read twice.

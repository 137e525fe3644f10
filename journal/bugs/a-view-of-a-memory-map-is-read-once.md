# A view of a memory map was read once

**Found by** a model as tester. `np.asarray` of a memory map was stored without a word, though its file was rewritten during the ingest.

**Cause.** [The second read](an-array-changes-during-its-ingest.md) knew a memory map by its class, which such a view does not have.

**Fix.** An array also counts if it is a view of one that does.

**Test.** `test_a_numpy_array_that_changes_is_refused`. Seen to fail without the fix.

**Cost.** Those views are read twice.

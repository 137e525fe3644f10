# `import` skips a blank mask after another subject's was purged

**Found by** a model as tester. It is open. A subject's blank mask is purged, and the next subject's, at another path and under
another name, is skipped as removed, with exit 0.

**Cause.** A removal keeps only a hash of the bytes, and subjects share blank masks and templates.

**Fix.** None was tried. The name could decide, as it does for scans that live, but then a purged file that is renamed would return.

**Test.** `test_a_blank_mask_is_stored_though_another_subjects_was_purged`, which is expected to fail.

**Cost.** None.

# Shares of two releases stored nothing

**Found by** a model as tester. A client of 0.6.0 ran one share of a file, and a new client ran the other. Both exited with 0, and left two
drafts.

**Cause.** The guard on replacements changed a file's default options, and those are part of a draft's key.

**Fix.** What a file states is worked out where the guard needs it, and leaves the options alone. A file that is not refused is stored as
with `--metadata drop`, so the two have one key, as in 0.6.0. A refused share could then have discarded the work of the others, so a
refusal now keeps a draft that holds any.

**Test.** `test_a_file_joins_the_draft_that_drops_metadata_and_no_refusal_discards_it`. Seen to fail without the fix.

**Cost.** A refused draft stays until it expires. Shares still do not join where this release reads the files differently or has a new
doubt, as for `slice-001` or a Zarr level named by itself.

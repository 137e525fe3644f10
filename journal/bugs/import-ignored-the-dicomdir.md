# Part of a disc was stored as whole

**Found by** a model as tester. `ingest` refused a disc with 14 of 24 images, and `import` stored it. The same went for a series whose end
slice had another spacing.

**Cause.** The survey left the index out of a series' files. Naming each volume with `--series` also passed by the refusal of an odd end
slice.

**Fix.** Each series is opened with the indexes above its files, and the listing says whether an odd slice adjoins a volume.

**Test.** `test_a_disc_that_lacks_images_of_its_index_is_reported`, which fails on 0.6.0.

**Cost.** An index is read once for each series below it.

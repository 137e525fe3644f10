# A moved file was stored twice

**Found by** a model as tester. With `--name '{path}'`, moving a folder gave a second scan.

**Cause.** Scans were looked up only by path and by name.

**Fix.** They are looked up by id too, and then follow their files to the new path. Equal bytes are a move only if the old path is not in
the archive, since two subjects may have the same blank mask.

**Test.** `test_a_moved_file_is_known_and_its_twin_is_stored`, which fails on 0.6.0.

**Cost.** One more search for each new scan.

# Purged echoes returned under other file names

**Found by** a model as tester. Both scans of a two-echo series were stored again after their files were renamed.

**Cause.** Their ids came from the `--series` id, which hashes the first file's name and position.

**Fix.** The id comes from the UIDs and from what sets the volume apart, such as its echo. The old id is still looked up, so an echo that
0.6.0 imported stays purged only while its first file keeps its name.

**Test.** `test_purged_echoes_stay_purged_when_their_files_are_renamed`, which fails on 0.6.0.

**Cost.** None that was measured.

# A scan that was never stored was called removed

**Found by** a model as tester. A second echo arrived after the first had been removed. In a second case a blank mask had the bytes of one
whose scan had been renamed.

**Cause.** Every volume of a series answered to the id of the one that had been alone. Live scans were looked for only at the same path.

**Fix.** Live scans are looked up by id. If several volumes answer to one removed id, each is reported, since the id does not say which it
was. Putting the echo into every id was rejected: an importer of 0.6.0 would then bring back what is purged.

**Test.** `test_a_second_echo_is_not_taken_for_the_removed_first` and `test_a_moved_file_is_known_and_its_twin_is_stored`, which fail on
0.6.0.

**Cost.** The user stores the new echo with `ingest`.

# Another patient's scan was matched without a word

**Found by** a model as tester. `slice --like` and `stats --labels` took a scan of another patient, frame of reference or space. The viewer warns of those.

**Cause.** Only the viewer compared them.

**Fix.** `pairing_doubt` compares two descriptions for the command, HTTP, Python and C++ statistics. It gives a warning, since atlases and de-identified scans differ soundly. It quotes no attribute, so it can stand in a header or a log.

**Test.** `test_a_stranger_is_served_with_a_warning`. It fails on 0.6.0.

**Cost.** None that was measured.

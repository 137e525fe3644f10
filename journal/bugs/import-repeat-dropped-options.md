# A repeat without its options mirrored a scan

**Found by** a model as tester. A plain import over unchanged files undid `--order falling`, `--spacing` and `--labels`.

**Cause.** Files counted as unchanged only if they also gave the same description, and anything else was a new version.

**Fix.** The same files never replace. They are skipped if no option overrules them, and reported if the options give another result. Growth
must keep the order, spacing and labels flag.

**Test.** `test_a_repeat_without_the_options_keeps_what_they_gave`, which fails on 0.6.0.

**Cost.** None that was measured.

# `--version N` made a command succeed without running

**Found by** a model as tester. `set ct --tag consent=withdrawn --version 3` printed `0.6.0` and exited with 0. `undelete`, Python and HTTP all call a scan's number `version`, so the slip is natural.

**Cause.** Options fall through to the program, whose own `--version` ends it before the stray number is noticed.

**Fix.** With a command, that flag is an error which names `--expect-version`.

**Test.** `test_a_command_does_not_print_the_release_in_place_of_running`. It fails on 0.6.0.

**Cost.** None.

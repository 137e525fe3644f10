# `ls --after` showed names before the one given

**Found by** a model as tester, before any release had it. With 1,020 scans and renames of `a-moved`, 6 of 10 runs of `ls --after c` listed
that scan. With no renames, none did.

**Cause.** From the second page on, a node reports the renames of all names up to `after`. It does not know where the listing began.

**Fix.** `ls` drops the rows up to its own `--after`. The other callers of `add_page` begin at the first name. A C++ program that begins
later and uses `add_page` must drop such rows too.

**Test.** `test_ls_after_a_name_shows_no_earlier_one_that_is_renamed_meanwhile`, which failed without the fix.

**Cost.** None.

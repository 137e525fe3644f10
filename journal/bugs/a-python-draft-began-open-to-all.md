# Python's draft of a private file began open to everyone

**Found by** a model, reading the fix of exports that widened access. An export through a gateway created its draft with the usual mode, and gave it the old file's only when it began to write. Another user who opened it meanwhile could read the whole scan.

**Cause.** The C++ draft starts with mode 600 if it replaces a file. Python's did not.

**Fix.** It does now.

**Test.** `test_a_draft_is_never_open_to_more_than_the_file_that_it_replaces`, which fails with 0.7.1.

**Cost.** If the old file is removed in that moment, the new one stays private.

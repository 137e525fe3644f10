# A file that Python replaced opened to another group

**Found by** a model as tester. A file of mode 640 got the writer's group.

**Cause.** `shutil.copymode` copies neither the group nor the access list.

**Fix.** The draft takes all of them, as the native writer does, and gives the group nothing if it cannot. The first guess was
that the fix in `base/files.cpp` would cover this, but the package writes these files itself.

**Test.** `test_a_file_that_python_replaces_keeps_its_group`. It was not run against the old code, on which the tester's script
fails.

**Cost.** None.

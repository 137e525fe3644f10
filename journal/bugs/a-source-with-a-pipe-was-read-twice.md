# A Python source that read from a pipe was read twice

**Found by** a model that read the code, and shown by another as tester. A class read its planes from a pipe, which it kept as `self.file`. 0.6.0 stored it. With 0.7.1 the ingest failed at its end, as the class was asked for the first planes again. Nothing wrong was stored.

**Cause.** Whatever has a `file` is taken for an h5py dataset, and is read a second time to look for a change.

**Fix.** A source whose `file` is an open file that cannot seek is read once. Asking for h5py's own type was rejected, since a class that reads an ordinary file would lose the check that it has in 0.7.1.

**Test.** `test_a_source_whose_file_is_a_pipe_is_read_once`, seen to fail without the fix and to pass with 0.6.0.

**Cost.** None. A class that cannot go back though its `file` can seek, or that has a `store`, still fails in that way.

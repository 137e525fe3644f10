# An array changed during its ingest

**Found by** a model as tester, as a lead. A lazy array that was rewritten after its first planes had been read was stored half old and
half new.

**Cause.** Files are stamped before and after, but an array has no stamp.

**Fix.** A memory map, or an array with a `store` or a `file`, as Zarr's and h5py's have, is read a second time before the commit. Each
piece must have the checksum that it had.

**Test.** `test_an_array_that_changes_during_its_ingest_is_refused`. Seen to fail without the fix.

**Cost.** Those arrays are read twice.

**Other arrays** were at first read once, since a second read repeats a computation and need not give the same bits. So a NumPy array
that another thread wrote to, or a Dask array over a changing store, was still stored half old and half new. NumPy arrays are now read
twice too. `test_a_numpy_array_that_changes_is_refused` was seen to fail without that.

**Tried and undone: reading every source twice,** unless it was a `Scan` or had a `fingerprint`. If a piece of a computed array differed, it
was read a third time. A rewritten array repeats its new values, and was refused. One with noise in it, or a stream that cannot go back,
does not, and was stored with a doubt. Reading only a sample again would have been cheaper, but misses an edit.

A model as tester then had a Dask array flip one voxel in 15% of its blocks, as a segmentation on a GPU may. Three ingests of six were
refused as changed, since the second and third reads agreed. Eight more reads of such a piece helped, but a computation that is odd in
the first read alone gives exactly the reads of a rewritten array. The same tester found that
[the second read used up a stream](a-second-read-used-up-a-stream.md), which ended the attempt before any release had it.

**Open.** A change in any other source is not noticed. The test's case `computed` is an expected failure.

# An array changed during its ingest

**Found by** a model as tester, as a lead. A lazy array that was rewritten after its first planes had been read was stored half old and
half new.

**Cause.** Files are stamped before and after, but an array has no stamp.

**Fix.** A memory map, or an array with a `store` or a `file`, as Zarr's and h5py's have, is read a second time before the commit. Each
piece must have the checksum that it had.

**Test.** `test_an_array_that_changes_during_its_ingest_is_refused`. Seen to fail without the fix.

**Cost.** Those arrays are read twice.

**Other arrays** were at first read once, since a second read repeats a computation and need not give the same bits. So a NumPy array
that another thread wrote to, or a Dask array over a changing store, was still stored half old and half new. Now those are read
twice too. If a piece of a computed array differs, it is read a third time. A rewritten array repeats its new
values, and is refused. One with noise in it, or a stream that cannot go back, does not: it is stored with a doubt. Nothing can show a
change in such an array, since any two reads of it differ anyway.

The test's case for Dask was an expected failure. `test_a_numpy_array_that_changes_is_refused` and
`test_an_array_that_does_not_repeat_itself_is_stored_with_a_doubt` were seen to fail too.

That costs a second computation. A `fingerprint` avoids it, being the caller's word for the voxels. Reading only a sample again would be
cheaper, but misses an edit.

**Rare noise.** A model as tester had a Dask array flip one voxel in 15% of its blocks, as a segmentation on a GPU may. Three ingests of six
were refused as changed, since the second and third reads agreed. Now such a piece is read eight times more. A rewritten array never returns
to earlier values, so one that does has noise. `test_a_computation_that_differs_now_and_then_is_not_said_to_have_changed` was seen to fail.
A computation that is odd in the first read alone gives exactly the reads of a rewritten array. It is refused, and the message names `fingerprint`.

**Open.** At first every source but a `Scan` was read twice, but [that used up streams](a-second-read-used-up-a-stream.md). So a class of
the caller's is read once, and a change in it is not noticed. The test's case `own_class` is an expected failure.

**Closed in 0.8.0.** Guessing from an object's attributes whether it can be read twice was the fault. Every array is now read twice unless the caller gives
`read_once`, and any difference is refused. That deleted the telling of noise from change, under which a source that changed all the time was stored with
only a doubt. The first piece is read again at once, so a stream is refused after two pieces and not after it has been used up. The cost is that
streams and noisy computations need the option, and that a `fingerprint` no longer saves Dask's second computation.

**Missing parts behind a wrapper.** Dask shows only values, so a virtual dataset's missing source was stored blank. Reading Dask's graph would cover one library,
whose graph has changed its form between releases. Patching h5py during the ingest would reach the caller's other threads. So the objects that the array holds are
walked with `gc.get_referents`, and each HDF5 or Zarr object among them is checked. A crop that avoids the gap is refused too, and a file that is opened only during a read is not seen.

# The second read of an array used up a stream, and doubled a slow ingest

**Found by** a model as tester, before any release had the fault. An object that ignored its index and read on in a stream of several
volumes lost every other one, so the next ingest stored a later volume.
Then a fault test that passed with 0.7.1 failed: `drain` waited over 200 s for an ingest whose source takes 4 s a read. With its
reads logged, all 40 were done after 170 s, and they began again at plane 0.

**Cause.** [To notice a change](an-array-changes-during-its-ingest.md), every source was read twice. The manual had only ever asked for
`shape`, `dtype` and slicing, and not that a read be cheap, repeatable or free of effects.

**Fix.** Only the arrays of libraries that are known to heed an index are read again: NumPy, Zarr, h5py, TensorStore, netCDF4, xarray and
Dask. We first left Dask out too, to spare its second computation. But a Dask array over a store that is being rewritten is an ordinary way
to get a scan that is half old and half new, which is worse. These were weighed, and not built:

- Reading one piece again. That too uses up a stream. A stream and a rewritten array answer the first pass alike, so no rule that knows
  a source only by its answers can check the one and spare the other.
- Asking for an empty box, to see whether the index is heeded. It is a guess, and a slow source would still take twice as long.
- Wrapping the stores inside a Dask graph, to read those again without computing. It depends on how each release of Dask lays out its
  graph, and sees nothing of workers in other processes.

**Test.** `test_a_source_that_ignores_its_index_is_not_used_up`, which was seen to fail without the fix. The fault test passes again.

**Cost.** As in 0.7.1, a change in a class of the caller's is not noticed, which is a known issue. A NumPy array is read twice also if it
has a `fingerprint`.

# Dask arrays were computed twice

**Found by** a model as tester, with real Dask, before any release had the fault. An array whose function added a little noise was
uploaded whole, and then refused because it had "changed while it was being read". Any other was silently computed twice.

**Cause.** [The second read](an-array-changes-during-its-ingest.md) knew Zarr's arrays by their `store`. Dask's have a method of that
name. The test's stand-in for a computed array had none.

**Fix.** A `store` or a `file` counts only if it is no method.

**Test.** `test_a_computed_array_with_a_fingerprint_is_not_computed_twice`. Seen to fail without the fix. By hand, arrays of Zarr 2.13 and h5py 3.7 and memory
maps were stored rightly, also in shares, and were refused when rewritten during the ingest.

**Cost.** A Dask array that reads a changing store went unnoticed again. [So it is now computed twice on purpose](an-array-changes-during-its-ingest.md),
unless it has a `fingerprint`, and noise is told from a change.

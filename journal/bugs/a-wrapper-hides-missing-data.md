# A wrapper hides what an array lacks

**Found by** a model as tester. A Dask array over a zarr-python 3 array that had no fill value and lacked chunks was stored with zeros, and no doubt. So was `astype` of an h5py virtual dataset that lacked a source. It is open.

**Cause.** [Missing sources](a-virtual-dataset-hid-a-missing-source.md) and chunks are found by asking the library's own object. A wrapper gives only values, and the library has already filled the gaps with ones that a sound scan can have too.

**What was tried.** No code. For a wrapper of the caller's there is nothing to ask. For Dask we could search the graph for stores, but its layout changes between releases, and a computation may rightly use only the sound part of one.

**Test.** `test_a_wrapper_hides_no_missing_source` is expected to fail.

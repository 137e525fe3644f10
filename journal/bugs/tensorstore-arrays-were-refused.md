# TensorStore arrays were refused

**Found by** a model as tester. The manual says that anything with a shape, a dtype and slicing will do. Under NumPy 1.26, a TensorStore was refused for its dtype. A part of one, such as `store[10:20]`, would then have been read at indices that it lacks.

**Cause.** Its dtype is its own, and its indices start at its domain's origin.

**Fix.** The source uses the dtype's `numpy_dtype`, and counts from the domain's first indices. One with a `kvstore` counts as being in storage, so it is refused if it changes.

**Test.** `test_an_array_like_tensorstores_is_stored`, which fails on 0.7.1. We also read boxes of real TensorStores through the source by hand, but ingested none.

**Cost.** None that was measured.

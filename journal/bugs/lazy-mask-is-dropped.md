# A masked Dask array was stored with its hidden values

**Found by** a model as tester. A head whose face was masked was stored whole. The same array was refused once computed.

**Cause.** Dask's `__array__` drops the mask before we look for one.

**Fix.** A piece of a Dask collection is computed first.

**Test.** `test_a_lazy_array_is_refused_if_it_has_masked_voxels` uses a stand-in for Dask. It fails on 0.6.0.

**Cost.** None that was measured.

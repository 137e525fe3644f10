# An array from `zarr.empty` was said to have changed

**Found by** a model as tester. With no fill value and unwritten chunks, it was refused as "changed while it was being read".

**Cause.** zarr-python 2 gives uninitialised memory for such chunks. Had that been the same twice, it would have been stored.

**Fix.** Each piece is read through two views, with the fill values 0 and 1. If they differ, the array is refused by that cause, and the
message says how to store absent chunks as zeros.

**The first fix** stored them as zeros, with a doubt that counted them. A model as tester found three faults in it, with Zarr 2.13. A copy
that had lost half its chunks was stored half blank, though 0.7.1 and the ingest of its path refused it. The count, `nchunks_initialized`,
lists the store, so no Zarr array could be read from a store that forbids listing. And it misses nested chunks, so whole arrays got the doubt.

**Test.** `test_a_zarr_with_no_fill_value_is_refused_if_it_lacks_chunks`, on a stand-in. Seen to fail with the first fix. Zarr 2.13 itself
was tried by a script.

**Cost.** In an array with no fill value, a piece that holds a zero is read twice as often.

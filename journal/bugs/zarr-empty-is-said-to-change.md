# An array from `zarr.empty` was said to have changed

**Found by** a model as tester. With no fill value and unwritten chunks, it was refused as "changed while it was being read".

**Cause.** zarr-python 2 gives uninitialised memory for such chunks. Had that been the same twice, it would have been stored.

**Fix.** The array is read through a view that fills them with 0, as our reader of its files does. A doubt counts them.

**Test.** `test_chunks_that_zarr_leaves_undefined_are_stored_as_zeros`, on a stand-in. Seen to fail without the fix. Zarr 2.13 itself was tried by hand.

**Cost.** One listing of the chunks.

# With zarr-python 3, absent chunks were stored as zeros without a word

**Found by** a model as tester. An array with no fill value had lost one of its two chunks. By its path it was refused. Opened with zarr-python 3.1, it was stored half blank with no doubt, though the manual said that it would be refused.

**Cause.** The check needs the array's `view`, which only zarr-python 2 has.

**Fix.** A piece that holds a zero is read again with the fill value 1. If that shows an absent chunk, the scan gets a doubt, which is saved with a draft's progress.

**The first plan** was to refuse, as with zarr-python 2. But version 3 writes no blank chunk even with no fill value, and xarray writes integers in that way, so sound masks that 0.7.1 stored would have been turned away. Only the reader of paths tells lost chunks from blank ones. So an incomplete copy that is given as such an array is still stored, with the doubt.

**Test.** `test_a_zarr_with_no_fill_value_gets_a_doubt_if_its_library_leaves_chunks_out`, on a stand-in. Seen to fail without the fix. Zarr 3.1 itself was tried by a script.

**Cost.** In such an array, a piece that holds a zero is read twice as often, until a chunk is found absent.

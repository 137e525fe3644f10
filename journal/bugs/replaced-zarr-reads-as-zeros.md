# Java read a replaced Zarr as zeros

**Found by** a model as tester. Java's `HttpURLConnection` throws the same exception for 410 as for 404, and the N5 library takes that for an absent chunk.

**Cause.** The gateway answered 410 for a version that was gone.

**Fix.** It answers 422.

**Test.** `test_a_chunk_is_never_answered_with_a_status_that_readers_take_for_zeros`, which fails on 0.6.0, and `test_readers_raise_once_the_version_is_gone` with zarr-python and TensorStore. Java was run by hand.

**Cost.** A program that looked for 410 must look for 422.

**A wrong try.** The tester advised 409, which the other routes use. With it, the test with real readers had not ended after ten minutes. TensorStore maps 409 to an error that it retries. The choice of a status needs each real reader, and not the standard.

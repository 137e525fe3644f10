# A damaged download was called an outage

**Found by** a model as tester. Python raised `UnavailableError` through a gateway, and `DamagedError` from the nodes.

**Cause.** Once the status is sent, a gateway could only cut the body short.

**Fix.** A caller may send a random mark, and the gateway ends a short body with it and the error. Trailers need a chunked body, and a second request could reach another gateway.

**Test.** `test_a_download_that_breaks_off_says_why`, with a replacement as the cause. The tester's script covers damage, and passes.

**Cost.** None that was measured.

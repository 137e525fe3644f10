# A rush of requests made a gateway call the cluster silent

**Found by** a model, as tester, in an independent record under faults. With one node of six frozen, 387 of 3,000 requests at once got 503. A short script showed it in four runs of four, and as often on 0.4.1.

**Cause.** Each request opened its scan by itself, on one of 32 threads, and its wait for a thread counted against its deadline. Anything that slowed opens, such as a frozen node or a far link, then ran out the time of those at the back.

**Fix.** When its turn comes, a request takes the result of any open of that name by the same token that began after the request was queued. That is as current as its own would have been, so the third promise holds. The script then gave no 503.

**Test.** `test_a_rush_of_requests_shares_its_opens`. It failed 2 of its first 60 runs in the teardown of the test's own relay, which raised a reset connection.

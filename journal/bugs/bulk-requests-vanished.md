# Bulk requests beyond a WebSocket's queue got no answer

**Found by** a model as tester, on 0.7.0, from an earlier lead. Of 50 bulk requests, the 18 oldest got neither a slice nor an error, so a script would wait for ever.

**Cause.** They were dropped like a pane's replaced request, which needs no answer.

**Fix.** They end with the error `superseded`, as the viewer's own already did.

**Test.** `test_every_bulk_request_is_answered_though_the_queue_is_full`, which fails on 0.7.0.

**Cost.** None.

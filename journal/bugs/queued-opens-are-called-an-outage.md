# Opens that queued in a gateway were called an outage

**Found by** us, in earlier runs under load. When 5,000 viewers opened scans in one second, thousands were told that the cluster did not answer.

**Cause.** An open's 1.6 s ran while it waited for one of the gateway's 32 threads, though the catalog was answering those ahead of it.

**Fix.** An open's time counts from the catalog's last answer, for up to 30 s. A request joins the open of its scan that it has already queued. The unreleased work had this for WebSockets; HTTP had the same fault, and now has the same rule.

**Test.** `test_opens_that_queue_behind_others_get_the_catalogs_answer`. On 0.7.0 it gets 503 and `unavailable`.

**Cost.** An open can take 30 s in such a rush.

The unreleased work also let one token put 10,240 jobs on a lane. That was not taken, since its cost to other users was never measured. Past 1,024, viewers who share one token are still told `overloaded`.

This fix also put off the errors of opens that had not queued: see [its entry](any-answered-open-put-off-an-outage.md).

# Statistics read on for 13 s in an outage

**Found by** a model as tester. Both holders of some late extents were dead before `stats` began. An export of the same scan failed in 1.6 s. Through a gateway, an outage during a measurement took up to 3 s to report.

**Cause.** Statistics had a reader of their own, without the export's look ahead. After a failure, the gateway's also read the catalog with a fresh deadline.

**Fix.** Both hold a [`ReadWatch`](../one-watch-for-long-reads.md). The tester's two scripts now get their error after 1.5 s.

**Test.** `test_an_outage_is_reported_in_time`, whose gateway case fails on 0.6.0.

**Cost.** A gateway reads the catalog once a second for each scan that it is measuring.

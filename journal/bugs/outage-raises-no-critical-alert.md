# A total outage raised no critical alert

**Found by** a model as tester. With two or all of three nodes dead, a real Prometheus raised only a warning.

**Cause.** The critical rules start from metrics that exist only while a scrape works.

**Fix.** `MicrotomeNothingAnswers` starts from Prometheus' own `up`. Adding `up` to the catalog's rule would have needed a way to
tell the jobs of gateways from those of nodes.

**Test.** A case in `alerts_test.yml`. It was not run against the old code, on which the tester's script fails.

**Cost.** An ended metrics token raises it too.

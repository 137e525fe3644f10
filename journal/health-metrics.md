# Who reports the cluster's health

**The problem.** A node's metrics said how busy it was. None said that a copy was missing, a disk had failed or the
catalog had lost a voter, so an operator had to poll `microtome status --check`. `promtool` also rejected the page: it had no help
text, and one gauge was in microseconds.

Lost and single-copy extents are facts about the cluster. Counting them takes a call to every node, and up to 9 s when scans are short of copies.

| Option | Judgement |
|---|---|
| Every node reports the cluster | 240 counts for each scrape, and a node that is cut off would report everything as out of reach |
| A separate exporter | One more service, and it needs an admin's token |
| The controller counts on a timer | Clusters without Prometheus pay too |
| **The controller counts when it is scraped** | One source, and no cost without a scraper |

The controller sends itself the request behind `microtome status`. A scrape waits 2 s for the count and
otherwise gets the one before. After a count the node rests four times as long as it took, so no token can keep it counting.

The first rules compared those figures with limits of their own, and so disagreed with `status --check`. Scans that were closed until two nodes returned
raised no alert of their own, and nor did a lack of room for repair. The controller now runs the check's `find_problems` and reports a count of each kind. One rule takes every kind that no other names,
so a new kind cannot be silent. The texts stay out of the metrics, since they name scans.

`benchmarks/scrape.py` gave these medians of seven, with all nodes as processes on two cores of a busy machine, one disk each:

| Nodes, small scans | The controller | A voter | Another node | The controller's page |
|---|---|---|---|---|
| 24, 20 | 17 ms | 2.1 ms | 1.1 ms | 16 kB |
| 240, 200 | 180 ms | 4.2 ms | 2.1 ms | 33 kB |

The controller's time is one call to each node, 0.75 ms with both its ends on those cores. Every 15 s that is about 1% of the time, so it was left alone.

Without a quorum there is no controller, which is when the voters' count matters most. So the three voters report that themselves,
and the rule for a catalog that is down fires on the *absence* of a controller's report. Rules take the controller's figures by job and not by instance. Otherwise
each election would restart their timers, and killing the controller is a common way to lose a node.

## The gateway

A gateway holds no key, so it cannot check a token. The nodes refused a `metrics` token outright, so it could not ask them either.

| Option | Judgement |
|---|---|
| A second port with no token | The simplest, but off by default, and unlike the nodes |
| **`metrics` becomes the lowest role, which may only say hello** | It replaces three special cases. The tile stream needed a check of its own, since it had admitted any role |

A gateway's errors matter most while no node answers. So a token that the nodes last accepted is admitted until one of them refuses it.

## What was checked

`tests/system/test_health.py` runs Debian's Prometheus against four nodes and a gateway, with the shipped rules and their delays cut to 1 s.
It takes a disk away and then kills the controller. `promtool test rules` checks every rule's real delay on made-up series.
Every query of the dashboard returns data from that Prometheus. No Grafana could be had, so nobody has seen it drawn.

The gauges of a disk's queue used to be stored at every decision of the disk scheduler, under its lock. They are now read at a scrape.

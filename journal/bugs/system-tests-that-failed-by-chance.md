# System tests that could fail by chance

**Found by** a model, which read the tests and ran them several at a time on four cores. A preloaded library delayed syncs, sends and the start of nodes and of etcd.
In every case the test was wrong, and no product code changed.

| How it showed | Cause | Fix |
|---|---|---|
| `test_lost_data_is_refilled_in_place[disk]` raised "Directory not empty" in 1 of 15 runs | It deleted a running node's disk file by file, and the node labelled the emptied disk meanwhile | The folder is renamed first |
| An open just after a member's death failed as `unavailable`. Of 632 deaths and freezes of etcd's leader, 2 needed a second vote, and 1 open failed | A vote takes 0.5 to 0.95 s, so two can outlast a command's 1.45 s. The guarantees allow that error | Tests of what survives a loss first wait for etcd's leader. `test_an_open_outlasts_an_election_unless_the_vote_is_tied` kills the leader and opens at once |
| With the choice of port forced, a machine could not restart: "Address already in use" | The archived clusters have 74 fixed blocks of ports, which other tests could draw | The test run holds those ports from its start |
| `test_a_slow_open_counts_towards_the_two_seconds` got `not_found` on an overloaded machine | Its scenario left the ingest 3 s before it froze two nodes | The scan is loaded before the trace's clock starts, and `open_late` keeps the viewers from opening it early |
| Not seen to fail. Threads ran for up to 13 ms after `pause` had returned | SIGSTOP is asynchronous, so a "frozen" node could answer, or change a folder that was being copied | `freeze` waits until every thread has stopped |
| Not seen to fail | `Deployment.kill` did not wait for the node's etcd, whose folder the tests then delete | It waits |
| Not seen to fail | The export of a replaced scan took 3.9 s, and would have ended before its outage if the ingest took 2.9 s | The export is frozen during the ingest |

**What was left alone.** An open can still [miss a tied vote](a-command-misses-a-tied-election.md).
With the cores many times oversubscribed, a command that must fail within 2 s took up to 2.4 s, counted from before its process started. That limit is a promise, and stays.

**Wrong guesses.** A stopped node's ports seemed free for another cluster to take, but its closed connections hold them for a minute. A collection of garbage, forced while
a test had no descriptors to spare, did not fail that test.

**A cache hit is no certainty.** `test_a_sparse_grid_reads_few_extents_and_a_box_is_cached` wanted one of three repeats to miss no cache. On a busy
machine the client asks the other holder of a few extents each time, and each such first ask is a miss. It passed here and failed on the next machine. What
holds under any scheduling is that each of the two copies is read from its disk at most once, so the test now wants at least eight of ten repeats to hit.

**An election has two outcomes.** `test_two_restored_members_that_ran_on_meet_the_third` waited 60 s in vain, once in 22 runs. Usually the third member wins the
election, and the catalog is reset. If one of the restored two wins, the third's log has forked and its etcd never answers, so it is replaced, but only after
the default 120 s. Giving the two a higher term made that happen in four runs of four. The test now sets that time to 10 s.

**One more,** from repeated runs of the whole suite. `test_metrics_off_loopback_are_served_over_tls` was refused its connection once: its two nodes share a machine, and raced for one metrics port. The second
now joins once the first serves.

**After five voters, dropped slices and loading ahead.** A model that wrote none of those changes read the tests again, and ran seven at a time on three cores.

| How it showed | Cause | Fix |
|---|---|---|
| The test of a killed restore waited in vain for the count of pending ingests to rise, in 1 of 3 runs | Probably its first reading still counted an ingest that had just ended | It has a cluster of its own, and waits for exact counts |
| Not seen to fail | Tests of the benchmark had come to accept dropped slices, and a drop after a stall of 2 s breaks `bench check` | Three of them give each request its own view, and again want every slice |
| Not seen to fail | A worker's request number 1 is never sent if it is made during the greeting, and the tests' proxy knew a new worker by that number | It goes by the fetch of the worker's script |
| Not seen to fail | A test of a loaded stack scrolled on while a picture waited to be drawn, so the next preview could be skipped | It waits for each enlargement |
| Not seen to fail | A test took the voters to be the first five nodes, and another listed at once after two voters had died | One looks which nodes vote, and the other waits for a leader |

# Running the checks side by side

**The problem.** `.ci/run` took 39 minutes in CI, and 33 on a quiet machine of the same size. Its five stages ran in turn, and the system tests ran a file at a time on four workers.

**What the time was.** The 620 system tests of 0.4.1 take 3,650 seconds in all, and mostly wait. On ten workers and 14 cores, beside compilers and at a load of 60, they took 8 minutes and none failed. So eight cores for each worker had bought nothing.
The longest test takes 106 s, which is why the production timeouts that some tests sit through did not have to become settings.

| Option | Result |
|---|---|
| A worker for every two cores, and tests dealt out singly unless they share a fixture | Kept. 920 tests took 6.3 minutes, beside both sanitizers' builds and at a load of 200 |
| Timed tests last, behind a lock that every other check shares | Kept. 27 took 3 minutes on four workers, since two long ones fell to one worker. They now get eight |
| A network namespace for each worker | Kept where it is allowed. By calculation, 20 workers on one loopback would take a stopped node's port about once a run |
| More shards, and the simulation's 60 seeds as three tests | Kept. Under ASan the longest shard fell from 430 to 231 s, both on a loaded machine. Each third reaches every rare branch by itself |
| Precompiled headers | Not kept. On five files they saved from −3 to 41%, and 13% in all |
| Compiling with `-O1` | Not kept. It saved 16% on those files, and would test another program than users get |
| Ordering tests by their recorded durations | Not built. Compilers and clang-tidy fill the cores long after the tests end |

**What is left is CPU.** A whole run from an empty compiler cache takes 455 CPU-minutes, not counting the nodes, which is 14 minutes of 32 cores. clang-tidy is the largest part, and the three builds the next.

**What the first run found.** Three tests failed, and only one of them from load.

| Test | Cause |
|---|---|
| `test_a_preview_lies_where_its_exact_slice_does` | It compared the exact slice with the preview of an earlier step. By reading, the viewer had taken the busy machine for a slow link, and made the last preview coarser. It is now a timed test |
| `test_up_says_to_stop_a_cluster_that_another_release_runs` | A killed node's port was still in use after its lock was free. `Cluster.kill` now waits for the process's end |
| `test_time_held_back_counts_only_while_the_nodes_were_silent` | [A real regression](bugs/held-back-after-a-queue.md), which missed its limit by 2 ms |

To repeat a new system test under load, as root:

    seq 20 | xargs -P 10 -I{} python3 -m pytest -n 1 tests/system/FILE.py -k NAME

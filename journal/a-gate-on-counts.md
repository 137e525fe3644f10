# A gate on counts, and what a failed test leaves

**The problem.** CI compared no speeds, so a change that doubled a slice's reads would have passed. Times cannot be a gate, since
the tests share a busy machine. And when a test did fail there, its history was gone with the clone.

## Which counts are steady

`tests/system/test_counts.py` runs four commands on four real nodes, and reads the nodes' counters. The candidates were counted
on four cores, and on two cores beside 16 busy loops, where everything takes seven to ten times as long.

| Count | Calm | Beside the loops | In the gate |
|---|---|---|---|
| A slice's calls, asks, kB and reads | 2, 4, 141, 217 | The same | Yes |
| The kB and reads of a scrub through 30 slices | 4,267; 735 | 4,267; 735 to 739 | Yes |
| An export's calls and kB | 2; 31,443 | The same, without the polls for new versions | Yes |
| A small ingest's calls, files and stored kB | 16, 22, 8,080 | The same | Yes |
| The files of an ingest of 58 MB | 22 | 30 in every run, since it makes a checkpoint after 10 s | No |
| Its `ingest.put` calls | 141 | About 190 | No |
| An export's asks; its reads | 62 to 68; 1,216 to 1,272 | Not counted; 1,101 to 1,659 | No |
| All the disks' reads during the scrub | 735 | 735 to 1,773 | No |

We first blamed the last row on hedges, and set that ceiling at twice the count. Then a run passed even that. The reads were the nodes'
first check of their disks, which begins 30 s after they start, and so only in a slow test. The gate now counts only reads for slices.

A hedge is real work, and on a busy machine one slice in six once had one: 6 asks and 271 reads. So a command runs a fixed number of
times, and the least count is judged. That is no retry, since nothing depends on the outcome. The price is that the gate misses work
that is added only now and then. A cluster with one holder left would have had no hedges, but would not show a client that asks both.

With asks cut to 32 extents, the gate failed with 9 asks in all 12 runs. It sees neither CPU time nor the fan-out of a large cluster.

## Failures

A failed system test's histories and logs are packed before its fixtures remove them. `stalls.py` runs beside the tests, as a process of its
own, since a thread would take a test's hold on Python's lock for a stall. It notes each second in which it woke 100 ms late, the host
took as much from a core, or all tasks waited as long for disks or memory. A failure shows those of its own time, and still fails.

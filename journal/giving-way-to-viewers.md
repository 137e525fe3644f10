# Making ingest and repair give way

## The problem

The disks had always put slices first, and the ingest client's threads were already niced. We had assumed that was enough, and had
never measured the tail with and without arriving scans. Printing the p99 of each second of `tenth` at 40 viewers showed a comb:

| Second | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 |
|---|---|---|---|---|---|---|---|---|
| p99 in ms | 29 | **72** | 42 | 42 | 40 | **87** | 59 | 37 |

A 400 MB scan arrives every 4 s, at 13 and 17 here, and goes in at over 500 MB/s. "100 MB/s" was therefore a burst that filled one
second in five, and those seconds were the whole tail. The disks were 2% busy, so the cost was processors and memory.

Repair was worse. All 23 survivors copy at once, and in one run the median went to 335 ms and the p99 to 1.3 s. Scoring the
5 s after the kill had hidden it, because copying starts 30 s later.

## Options

| Option | Verdict |
|---|---|
| Nice the node's bulk threads | Not built. The receiving is done by the threads that cut, and pools started by a niced thread inherit its niceness, including those that serve slices |
| Rest after each chunk whenever the node has cut a tile | Built for repair first. Its worst second went from 1,336 to 221 ms, in a second that also had an ingest. But one viewer on an idle cluster would slow every ingest |
| Scale with the node's own cutting time | Not built. The same figure means a full machine with 24 nodes on it, and an empty one with four |
| Scale with how busy the machine is, if the node is cutting | Kept |

The node reads the machine's idle time at most every 100 ms, and only while bulk work comes. Below 30% busy nothing waits. At 60%
an ingest gets 8 MB/s of blobs on each node, and repair rests three times as long as it works. Ingest's own load counts, so beside a few
viewers it settles where the machine is about a third busy.

Repair is paced by time and not by bytes, because a replaced disk is refilled by one node: 8 MB/s would stretch that from minutes to an hour.

## Result

One trace (`tenth --seed 54 --seconds 21`), one run each:

| | p50 | p99 | p99.9 |
|---|---|---|---|
| No scans arriving | 9.8 | 22.8 | 31.0 |
| 100 MB/s, paced | 9.7 | 23.1 | 30.6 |

The comb is gone. The price is that each scan takes 3 s and not 0.9, and that 24 crowded nodes accept at most about 150 MB/s of scans.
[Another page](runs/one-machine.md) has later runs.

Repair's rule has since been [replaced](repair-beside-viewers.md).

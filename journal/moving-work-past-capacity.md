# Moving work past capacity

## The problem

[On one overloaded machine](runs/cubes-on-one-machine.md), 0.8 made six times the disk reads of 0.7.2, and a tenth fewer slices were on time. Overloaded disks did worse too.
The guess was that hedges send whole cubes to cold second copies.

## The cause

We switched off one rule at a time, in the clients of a real cluster of 12 nodes that shared six cores with them. Each figure is one run of 8 s, on a machine that was busy with other work, so trust the reads more than the rates.

| | Short of cores: reads a slice | On time a second | Short of disks: reads a slice | On time a second |
|---|---|---|---|---|
| As it was | 8.0, 6.6 | 942, 989 | 10.0 | 504 |
| No hedges | 10.4 | 877 | 10.1 | 499 |
| No shared lag | **1.5, 1.6** | 1,007, 993 | 10.0 | 498 |
| None of a client's own cuts | 10.8 | 899 | **7.8** | 636 |

The first site had 100 viewers of 900 × 720 on 2 GB. The second had 60 of 640 × 512 on 12 GB, with 24 modelled disks of 10 MB/s. So the guess was wrong, and there were two causes.

**Short of cores, every node lags.** A slice's asks took from 1 to 100 ms, by who had last had a core. Every node's mean lag was 7 to 40%, and the weight fell e-fold for each 6%. So cubes moved at random, and were cached twice.

**Short of disks, a few nodes have a long queue at any moment.** Each was over three times the *mean* of the others, so clients cut its weight, for up to 10 s. Its cubes were then read again elsewhere, which made the next queue.

## The rule

Work leaves a node only if it stands out from what sound nodes show at the time.

- A lag counts from 5% and twice the *usual* lag, and the usual lag is added to the 6%. The usual lag is the median node's. If the nodes are over half busy it is a higher percentile, which is their load, up to the 85th.
- A client cuts a node's weight only for a wait of three times what nine nodes in ten have lately needed for their disks.

| For the lag | Real reads a slice | Simulated full threads: moved, and on time | Simulated slow hosts: p99 for three seeds, ms |
|---|---|---|---|
| As it was | 6.6 | 13.8%, 836 | 48, 57, 45 |
| No shared lag | 1.6 | 4.8%, 916 | 58, 59, 59 |
| Each job's bar is Tukey's fence | 5.4 | | |
| Less the median lag; less twice that | 3.3; 2.5 | 13.5%, 826 for twice | |
| Twice the median, which also widens the 6% | | 12.3%, 847 | 48, 57, 45 |
| Twice the upper quartile | | 8.2%, 888 | 58, 62, 53 |
| **The percentile follows the load** | | 5.7%, 922 | Not run. Those nodes are under half busy, so it is the median |

The slow hosts are `crowd_sim --crowd 0 --slow-machines 1.5 --nodes 60 --viewers 100 --message-us 60`. There the upper quartile gave up nearly all that the shared lag gains.
With full threads the median failed: most nodes had no queue, and clients chased the queues from node to node.

| For the disks, by turns in a later hour | Reads a slice | On time a second |
|---|---|---|
| The mean of the others | 7.8 | 585 |
| Time on the disks is left out of a client's own lag | 7.3 | 619 |
| **The ninth decile of the others** | 6.3 | 671 |
| Both | 6.2 | 679 |
| No cuts at all | 6.1 | 678 |

The decile of *all* waits kept a crowd on its busiest nodes, which are more than a tenth, and failed that test. So it is only of the disks' waits.

## What could not be deleted

A client has three cuts of its own beside the shared lag. We took out each, and ran the tests of `flow`. Without the cut for lag eight fail, without that for load two, and without that for slow disks one.
Several of those have nodes that tell no lag, as 0.7.2's do. With full threads and nodes that do, dropping the first two cost 4% of the timely slices (800 for 836). All three stay.

## By turns

The site that was short of cores, three times each. The clients of the build before and after shared one cluster. The machine had a load of over 100, and these six cores had priority.

| | Reads a slice | On time a second |
|---|---|---|
| Before | 7.1, 7.5, 8.3 | 995, 934, 972 |
| After | 1.4, 2.5, 1.1 | 1,056, 946, 1,189 |
| 0.7.2 | 100.6, 1.2, 85.2 | 0, 1,066, 0 |

Two of 0.7.2's runs collapsed. Each began just after its cluster's restart, and we did not trace them, so compare with the other. `one_machine.py --only busy`, which showed the fault on 32 cores, has not been run again.

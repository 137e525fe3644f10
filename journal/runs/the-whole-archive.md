# The whole archive, at its true counts

**The first question, written before the run.** No cluster has held 6,000 scans of 45 TB on 240 nodes. Do the load, a full restart, its audit, a rack's whole repair and a growth by a tenth work there, and what breaks first?
That is about counts and not about cores, so most machines have one core, and nobody views. One machine has neither the memory nor the time for 240 nodes' true shares.

**The answer: the load and the restart work, and the repair does not.** It would have taken about an hour, with the machines a fifth busy.

## The first visit

The code was 3a3b994d. **The disks were [computed](../computed-disks.md)**, and the caches 512 MB. Twelve machines had four cores and 228 had one. All joined at once. Each step ran once, and the visit took 71 core-hours.

| | |
|---|---|
| Loading 6,000 scans, with 884 million extents and 56.6 TB stored | 97 s |
| `status` at rest | 0.5 s |
| A full restart: until the controller had loaded the scans; until a `status` that was polled showed every node up and audited | 17 s; 53 s |
| A node's memory, with its cache | 0.6 GB, and 1.1 at most in the repair |
| `status` with a rack down | 3 to 5 s |
| The same during the repair | **32 to 42 s**, in five of the calls. Three of those counted every extent as short of a copy |
| The repair, in its first four minutes | **2.7 GB/s, in waves from 1 to 4.4.** 145 turns of moves had ended, with 4,084 scans to repair |

The repair was not run to its end, and the growth was not run. Three things were wrong.

1. **Every move waited for its slowest node.** Half of a move's takers had ended after 4 to 20 s, and the last used the whole turn of 60 s. The 48 moves then held their places, and the other nodes idled. The slowest takers copied 5 and 6 MB/s. One was the controller's machine, which lost 43% of its time to its host.
2. **The controller's threads fought over one lock.** Each release woke all that waited, 4.5 million times in all. An audit takes that lock twice for each node, so it missed its 5 s. `status` then took every node for unaudited, and worked out each scan's placement to say so.
3. **A quarter of the nodes had nothing to copy.** A node's cell follows from its id, and ids follow the order of joining. Four cells had no node of the lost rack, and by their bytes some had three. The simulator had always joined them rack by rack.

## What we changed

`repair_at_scale --scans 1000 --taker-mb-s 60 --machine-mb-s 100 --slow-pace 0.25 --slow-spell-s 120` gives the same waves. **These are simulated**, one run each, in minutes of copying.

| | Half copied | 90% | All |
|---|---|---|---|
| 48 moves at once | 2.2 | 4.5 | 6.4 |
| 48, and a taker that is far behind its cell gets nothing new | 2.1 | 4.2 | 5.6 |
| **128 moves** | 1.3 | 3.4 | 4.6 |
| 128, and sparing those takers | 1.3 | 3.1 | 4.6 |
| 256 moves | 1.3 | 4.1 | 5.2 |

On another seed, 48 moves took 2.2, 4.3 and 5.7 minutes, and 128 took 1.3, 3.1 and 5.2. With racks that joined in no order, 128 took 1.4, 4.2 and 5.6.

We expected most from sparing the slow takers. But a slow machine is also the only source of a thirteenth of its cell's lost cubes, and no choice of heirs helps that. So the rule was not kept, and its trial is in the history.
In each run, 20 to 43 of the switches left spare copies, probably because takers were passed over for a slow source's fault.

The lock now wakes one thread. `status` estimates an absent rack's share from the holders alone, as it did for many small scans, and no longer from each scan's placement.

The cells stay as they are, with a row in the known issues. Heirs from other cells would raise the odds of loss several times. Choosing ids by rack would replace the one counter that [keeps ids from being given twice](../whose-id-is-it.md).

## The second visit

**The question, written before the run.** With those changes, on machines of four cores that joined in order, how long does the rack's repair take beside 400 viewers, and do they notice?
How do the main job with nothing shared, a crowd of 300 and a rolling restart fare on the whole archive? A crowd of 75 was too small to tell designs apart.

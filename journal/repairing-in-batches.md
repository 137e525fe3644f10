# Repairing small scans in batches

## The problem

Small scans were repaired at 48 to 94 a second, against an aim of 300. `benchmarks/control/small_repair.py` kills a rack of three among 15 nodes, which have 3,000 scans of 128×128×40 in memory.
Of those, 1,202 must move. About 2,400 lose one of their four commit records, and those are replicated again meanwhile. All figures are for each scan that moves.

| What a move cost | How we knew |
|---|---|
| 56 to 66 calls. **39 to 44 of them asked witnesses for one name's rank** | The nodes' counts of calls. A job reads its name, a switch reads it again, and each read asks every node of a small cluster |
| 41% of the CPU was in the kernel, and its two largest functions were switches and wake-ups | `perf`. No function of ours had 1% |
| The mirror's lock woke every waiting job at each unlock | Reading `FairMutex` after that profile. With 48 jobs, that is up to 47 needless wake-ups |
| Holders were sent their records one scan at a time, with a read of the catalog for each | Their count lagged the moves |

## Options

| Option | Why not, or why |
|---|---|
| A job that moves many scans in step | It needs a second copy of every rule about room, slow takers and switches, and one slow scan would hold up the rest |
| Skip the read before a switch, and rely on its compare-and-swap | That read is what notices a catalog that has gone back. The switch's later stamp would bury the lost change |
| **Keep one job for each scan, and let jobs share their trips** | Chosen. No step of a move changes, so the simulator's invariants judge the same protocol. etcd's commits were shared in this way already |
| One call with many commit records | Not built. A node would sync them one after another, or need a second way to write notes. It would also need a fallback for nodes of 0.7.2 |

A job's `read_name` now joins a batch, which makes one read of the catalog and one call to each witness. Each job then settles its own name, so a name in doubt fails no other.
Batches begin 20 ms apart while there are several callers, and may overlap. A lone caller never waits, since an ingest can be waiting for it to make room.

## What each change gains

All processes shared four cores of a machine at a load of 45 to 70. Each row is one run, unless it has several figures. The same program's CPU varied by two times with that load, so trust the calls.

| | Calls | CPU ms: etcd; the controller's node; the others | Scans a second |
|---|---|---|---|
| Before | 56, 66, 66, 60 | 9 to 22; 9 to 21; 15 to 23 | 94, 48, 50, 63 |
| Moves share their reads, and 48 jobs replicate at once where there were 6 | 26 | 9.3; 11.1; 15.8 | 77 |
| The same with a lock that wakes one waiter, but the replicating jobs do not share | 46, 47 | 5.8; 6.5; 16 | 122, 123 |
| Every job shares, records go 16 at a time, and scans that will move are replicated last | 23, 22 | 5.0; 5.3; 15.3 | 132, 120 |

Four cores cannot do more than about 155 a second at that cost. What is left is flat: about 15 small files for each scan, each handed between threads six times, and JSON.
That work is on the holders, and so spreads over a real cluster's machines.

## On 32 cores

The same benchmark took three turns with 3a3b994d, alone on a machine of 32 cores. The new build also ran up to 128 moves at once. Disks were in memory, so **no sync took any time**.

| | Scans a second | Until every commit record is replicated too, s | Calls | CPU ms: etcd; the controller's node; the others |
|---|---|---|---|---|
| Before | 64, 66, 67 | 18.9 to 19.3 | 66 to 67 | 40; 38; 27 |
| Now | 379, 419, 447 | 3.6 to 3.7 | 18 | 5.1; 6.4; 21 |

The old build was no faster there than on four cores, and its etcd and controller used more CPU. We did not profile it there. The repair now takes about 3 s, so the planner's tick and the polling of `status` blur the rate by about a tenth.

## A story that passed by chance

`KnownIssues.ARemovalOfRelease03HoldsThoughItsNameHadAnAbandonedIngest` stopped showing its bug. It did so in only 11 of 20 seeds, since its late witness raced with a change of stamp. It now waits for that change, and shows the bug in all 20.

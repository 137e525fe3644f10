# Doing without two nodes, or a rack

## The problem

After a power cut, two machines of 240 that did not boot closed the list of scans, and it stayed closed after repair. A restart ends
[the proof by running voters](doubting-the-catalog.md), and the only other proof was to hear all nodes but one. Two voters that died
together closed everything. "All but one" was a bare `<= 1` in fourteen places.

## The rule

A reader is sure to meet the newest commit record if two copies lie outside every set of nodes that may be silent. The second copy
covers one node that has forgotten. For any two nodes that takes four copies, and for a rack it takes two outside each rack. So the rule
starts at six nodes, where four remain to write on. `control/members/quorums.h` has it as pure logic.

## Who knows which rule holds

| Option | Judgement |
|---|---|
| Each reader derives it from its roster | On paper, and wrong. Three nodes write two copies, three more join, and power fails: readers count six nodes and do without both copies. The same after an upgrade, a change of racks or a lost node's return |
| Derive it from all members that are not forgotten, so that it never falls | On paper. Six nodes that die one by one would take no change, and so finish no repair, after the third. They carry on down to two today |
| Each commit record says how widely it was written | On paper. A listing must also rule out names of which it has met no record |
| **Store the rule, apart for readers and writers, and change it in steps** | Chosen. Readers give up a tolerance first and gain one last. A step is taken once it is stored as widely as a commit record, so a reader with an old rule learns the new one from the very nodes that it asks |

The rule lists each rack's nodes, about 2 kB at 240, so no two nodes can disagree on what a rack is. A settled cluster pays one number in
each request, and one more synced note for each change. Hints still ask three nodes.

"All but one" stays in two places. A version can have only two holders, so rivals are still named from the records of all nodes but one. A
newcomer tells all but one, which only delays it until silent nodes are lost.

## Five voters

They start at six nodes too, and go back to three once fewer than five are left, so that losses in turn can still be outlasted. Crowding is now counted in
pairs of voters, since "beyond the first in a rack" scores 3+1+1 and 2+2+1 alike. Continuity needs unbroken runs in every quorum, which is half of the members.
Those that ran on give the count, since a reader may not have heard that three became five.

## Measured

One run of `benchmarks/outages.py … power --nodes 240`, in three racks with TLS, on 12 shared cores at a load of 57. The commands ran in turn, and the times count from the first node's start.

| Missing | Opened | Listed | Ingested |
|---|---|---|---|
| Two voters | 10.3 s | 15.7 s | 16.5 s |
| A rack of 80 | 5.5 s | 7.4 s | 7.9 s |

The aim is 15 s. We guessed at a wait peculiar to two missing voters, and found none: 36 nodes ingested after 5.6 s without two, and 5.3 s without a rack.
But the benchmark was too kind, since a port without a process refuses at once and a machine without power is silent. With silent ports, one run of 240 at a load of 44 gave:

| Missing | Opened | Listed | Ingested |
|---|---|---|---|
| Two voters | 7.3 s | 9.1 s | 10.8 s |
| A rack of 80 | 5.6 s | 8.0 s | 8.4 s |

The logs and CPU samples of the first row divide it as follows. The waits are matched to the code by their lengths.

| Until | What happens | Cores busy |
|---|---|---|
| 3 s | The processes start, on about 20 s of CPU | Up to 9 |
| 5.6 s | Voters wait 3 s for the missing ones, which may know that a folder is old, in rounds that each wait 1 s for silence. The last of the three decides | Under 2 |
| 7.3 s | etcd starts and elects | 4 |
| 9.1 s | With no controller yet, the listing asks every node, and gives the silent ones 1.5 s | 2 |
| 10.8 s | The ingest, which took 0.2 s with all nodes up | 2 |

So after the start it is mostly waiting, and none of that grows with the cluster. The 15.7 s did not recur, and its cause is not known. A listing could stop waiting once the silent nodes are
tolerable, as an open does, which would save up to 1.5 s. That was not built.

## What is impossible

**Changes with three of six dead at once.** Suppose that A, B and C accept one. Then A and B are off, C is restored from a backup, and D, E and F start.
Every running process is in the state of a plain restart without two nodes, which must serve, so the old version is shown. One of three things must go: serving
without two, the forgetful node, or this change. Before, it was the first. Now the change waits until a node returns or is forgotten. Nodes that die in turn
lower the rule in between, and need no operator.

**Either of two racks.** Both halves would have to carry on alone, and neither can tell a dead rack from a cut link.

## What went wrong

- Settings, duties and the key for pseudonyms were confirmed on two nodes, which a rebuild may now do without. An old story about the key failed at once. They now need more nodes than may be silent.
- We first let the rule fall once no awaited node lacked it. In a cluster without scans, three dead nodes of six stopped being awaited, and it fell on the word of three. Now only an operator's word does that.
- A stray commit record, whose change the catalog lost, could be on only one node. It can now be on two, which is also all that a reader may see of a true one. A holder's record tells them apart.
  Without one, the clocks do.
- The reshuffled schedules showed an old race. A trim that was still on its way missed the word that copies had been lost, and freed a third copy that repair could have used. A node now remembers that word.

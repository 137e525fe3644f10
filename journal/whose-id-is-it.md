# Ids, clones, retired seeds and moving voters

## The problem

Four reproductions showed one habit: the first three addresses and the catalog's counter were treated as permanent.

- `join` gave out a forgotten node's id, and gave one id twice around a rebuild, since the counter died with the catalog.
- A clone of the controller's machine won the election again and again, and no repair finished.
- Once the first three machines were retired, no command reached the cluster.
- The voters stayed on the first three nodes, even when those were one rack. A node whose etcd could not start was chosen 195 times in 45 s.

## Ids

| Option | Why not, or why |
|---|---|
| Random ids | Stripe groups are ranges of ids, and operators type them |
| Register the node at `join` | A machine that joins and never starts would count as a silent witness, and two would block a rebuild. 240 joins would each teach 240 nodes |
| Gossip the counter to all nodes | It leaves a window of seconds, in which the reproduction fits |
| **Save the counter on the members' nodes and the 16 lowest ids, and ask the same ones first** | Chosen. Writers and readers meet without a quorum rule. It costs two rounds of at most 19 calls for each join |

If all of those lose their folders while an id is given and unused, it can be given again. The check for clones then refuses the second machine by name.

The disks come before the address, since they hold what the id is for. With the address first, two reinstalled machines that swap addresses each
hold the other's data. A `--moved` flag for a changed address was considered, against a cloned template that joins while its original is off. We left
it out: the same doubt exists for disks, where no flag can be asked for, and the original's return is refused by name either way.

## Clones

A clone has every secret of its original, so only the network can tell them apart: the node is the process that others reach at its address.

| Option | Why not, or why |
|---|---|
| Bind the folder to `/etc/machine-id` | Clones copy it, and containers change it |
| A lease in the catalog | A node must start without a quorum, and the harm to the etcd member comes before that |
| Call one's own address | Debian maps a machine's own name to loopback, so a clone reaches itself |
| **Ask the members' nodes to call back** | Chosen. They call only when the process behind an id changes, so the steady cost is one call from each node every 3 s |

The first design refused any claimant for which another process answered. Two copies at different addresses would then both exit, so there the one
that has run longer stays. The election was not changed: a clone now ends before it has an agent.

## Retired seeds

| Option | Why not, or why |
|---|---|
| Tell operators to use DNS aliases | It is advice, and does not help a cluster that was made with addresses |
| Rewrite the client file | It may be read-only or under configuration management, and holds a secret |
| **A cache for each user, keyed by the authority** | Chosen. It serves every file of that cluster, and `join` too. It is only a hint, since TLS still proves each node |

Remembered nodes are asked after the seeds, which keeps opens on the few nodes that already have connections to the catalog. A file that was never
used before the seeds went cannot be helped, so `--seed` exists.

## Voters

One cost orders everything: voters on leaving nodes, then voters that share a rack. The leader adds a learner wherever that lowers the cost, promotes
it, and removes the voter whose going leaves the least. The same ranking fills a vacancy and founds a catalog. Removing first would have been
less code, but passes through two voters. Over 2,000 random clusters, at most three moves reach as many racks as there are.

Small clusters hid a fault in that. With 80 nodes joining at once, a learner was promoted before its card showed it running, was then taken for the surplus
voter, and was added again: 11 learners for two moves. Promotion now waits for the card, and the same start takes two.

A node that was given a seat and never voted goes to the back of the ranking, and waits twice as long each time. The leader keeps that count, and not
the node, since a node cannot see all of its failures, such as a firewall on its peer port.

## etcd's space alarm

A member that sees `NOSPACE` compacts, defragments if a tenth of its file is free, and disarms. Comparing the file with our own quota was
rejected, as it repeats etcd's rule. A transaction that stores nothing asks etcd instead, and raises the alarm again at once if there is still no room.

A full file system raises no alarm: etcd just ends, and `rm` failed for good. So a member keeps 32 MB in a file. It gives back a quarter at a time, and only
when under 1 MB is free, since whatever is filling the file system would take anything that came sooner.

etcd's flags follow `etcd --version`. The names were checked in the sources of 3.5.21, 3.6.0 and 3.7.1. Nothing after 3.5.30 could be had, so the test for 3.7
uses a script that refuses the old name.

# Letting a catalog member come back

## The problem

Raft assumes that a voter never forgets. A node restored from a backup, or given a new disk, breaks that, and
etcd will start from an old folder without complaint. Suppose version 2 is on members A and B while C is down.
All stop, B's folder is rolled back, and B and C start first. They make a quorum that has never heard of version 2.

We ran that with the check below disabled. The catalog did lose the commit. It came back only because the
control plane found a newer marker on the disks ("rebuilt 1 names"), and clients got `unavailable` until then.
With the check, B refuses to vote, nothing is lost, and B rejoins as a learner once A is back.
`test_an_old_member_does_not_make_a_quorum_with_one_that_lags` is that scenario.

## Options

Only the last was built. The others fail on paper.

| Rule | Why not |
|---|---|
| Rejoin as a learner at every start, if the others have a quorum | It says nothing about a full restart, which is the case above. And each harmless restart would pass through two voters, where one more loss ends the catalog |
| Peers remember each member's count of starts | It misses a copy taken while the member runs, which is how backups are made |
| Compare raft logs before starting | It needs a reader of etcd's private format, and a shorter log may only be a lagging one |
| **Peers remember a mark that rises at each start and each second** | Chosen. It costs one small synced file a second on three nodes |

A mark is synced before it is shown, so a healthy folder is never taken for an old one. A member has its new mark
synced by a peer before it starts etcd. It waits for both peers' word, but only for 3 s, or a cluster that had lost
a member for good would never restart. Two gaps remain, and the markers cover them: a copy that is under about
2 s out of date, and a rollback whose only witness is also down.

## When the quorum is gone

etcd's `--force-new-cluster` could keep a survivor's data. But the survivor may lag, so the result would look
whole and be stale. An empty catalog cannot be mistaken for a whole one, and the rebuild from markers is needed
anyway. So there is one path: found a new, empty generation.

Up to 0.4.1 nodes did so by themselves; now [only a command does](only-a-command-founds.md). They acted only when a majority of members *say* that their folders are lost. Silence could be a
partition, so it takes an operator's `catalog reset`. Of two rival foundings the earlier wins. Otherwise a first
node that had been wiped, and knew of no catalog, could displace the healthy one.

## What went wrong

- "The etcd process exists" was first taken to mean "the member runs". With a damaged log, `up` returned in the
  moment before etcd crashed. A member now counts only while its etcd answers.
- Three founders started together took 0.9 to 2.9 s to serve, over 2.7 s in four of eight starts. The cause seems to
  be that each asks its peers whether it has been bootstrapped before, and none answers until its own question
  times out. Starting them in turn, each once the last has a log, gave 0.6 to 0.8 s in seven of eight, and 1.6 s
  once (acf3387).
- A test expected a cluster of two to serve with one node gone for good. It rightly does not, since a version is shown
  only once its marker is on two nodes. `up` now says so, and `up --add-nodes 1` recovers it.

## Evidence

45 seeded faults in a row (kill, wipe or roll back one member, with or without a full restart) left three voters
and the newest version each time, with no new generation and no rebuild:

    MICROTOME_MEMBER_FAULTS=45 /usr/bin/python3 -m pytest tests/system/test_catalog_members.py -k random_single

## The rules in detail

These are the rules of 0.5.0.

| Event | Result |
|---|---|
| A member restarts | It votes again once it has heard from all members, or from a quorum after 3 s. Its answers count once a quorum is found to hold the same |
| It holds something else than another voter | `catalog` shows it as `failing`, and its answers do not count. Once most voters differ from it, it sets its folder aside and rejoins as a learner |
| Its folder is empty, old, damaged or another node's | It does not vote. The leader removes it, adds it as a learner, and promotes it when it has caught up |
| Its node is silent for `--replace-after-s` (120; 30 in a local cluster), or is one of five and lost | Another node takes its place, on another rack if there is one. If its etcd leads, another takes the lead after half that time |
| Its node is drained or forgotten | Another node takes its place. The new member votes before the old one is removed. Once a forgotten node is silent, its member is removed even without a successor. So is the member that a node leaves at its former address |
| A rack has two more voters than another | One moves there in the same way, also after a `join --rack`. With only two racks, losing the one with most voters loses the quorum, but no scan |
| Its etcd cannot start | Another node takes its place. If there is none, `status` reports the missing voter, and that node is tried again at growing intervals of up to 17 minutes |
| etcd's file reaches its quota of 8 GB | etcd raises its `NOSPACE` alarm and takes no changes, which `status` and `catalog` show. Each member drops its history and shrinks its file, and the alarm ends if that made room |

A folder is known to be old if another member that answers saw it at a later time. That covers every copy
taken before the member's last start, and copies of a running member that are more than about 2 s out of date. It holds even if the copy has run on while that member was away.
If an old folder goes unnoticed and the catalog loses a commit, the commit records restore it.

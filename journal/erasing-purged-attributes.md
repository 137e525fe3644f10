# Erasing purged attributes from etcd's files

A purge must leave no patient's name in any node's files. etcd keeps old values in its write-ahead log, in its database's history and
in that file's free pages. Nodes keep earlier commit records too.

| Option | Why not |
|---|---|
| Encrypt attributes with a key for each scan | A new format level, which ends the way back. The keys would lie in the same log |
| Replace the members in turn | A learner is sent the leader's last 5,000 entries, or a raw copy of its database with the free pages. It also spends the quorum's margin on every purge |
| Stop a member and rewrite its log | It depends on etcd's private format and checksum chain, and a mistake loses the catalog |
| **Have etcd drop the files itself** | Chosen |

etcd starts a new log each 64 MB, takes a snapshot each 1,000 entries, and with `--max-wals=1` deletes the logs before the snapshot
within 30 s. So a member sends transactions that store nothing until its folder has a newer log with [over 1,000 entries](bugs/erasure-waited-for-snapshot-files.md). It then
compacts and defragments. Only the logs' names are read.

Each node judges its own files, from one key that every purge rewrites. So nothing is coordinated, and a node that was away, or a new
member that was sent old entries, catches up by the same rule. The key `outdated/NAME` tells it which of its commit records to replace.

**Cost.** A round writes up to 64 MB and about 1,500 entries to every voter, and etcd holds those in memory for 5,000 entries more.
A member answers nothing while it is copied, so they take turns. A new member makes one round if anything was ever purged. Rounds are
ten graces apart. Each node reads one key every quarter of a grace. Each purged or renamed name keeps one small key. A catalog of a
million scans was not tried.

Expiry starts no round, since a cluster that replaces scans all day would never rest. The next purge covers it.

**Reads that failed near a round.** In one load 4 of about 8,900 reads were `unavailable`, mostly when a voter was frozen 0.6 s after another, which had
missed a round, was thawed. We replayed that five times with a round and five times without, on three nodes. No open failed, and the slowest took
1.0 s with a round and 1.1 s without. So erasure is still not shown to be the cause.

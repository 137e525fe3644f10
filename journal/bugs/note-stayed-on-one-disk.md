# A commit record stayed on one disk of a node

**Found by** a model acting as a tester. A scan was replaced while each node lacked its second disk. Long after those had returned, the catalog went back to a backup and the first
disks were absent. A new client was shown the older version.

**Cause.** After a disk's return or loss, a node wrote a note again only if no disk had it.

**Fix.** It also writes again those that are on one disk while two can be written. It does 32 in each round of upkeep, since a failed disk can leave very many, and commits wait for each write.
The store could not do this by itself, because only the note's owner knows which copy is the newest.

The first fix passed its test and failed the tester's script, in which the disks return during a restart. A node now also looks when it starts.

**Test.** `test_a_commit_record_reaches_a_disk_that_was_away` fails on 0.6.0.

**Cost.** Two synced writes for each such note.

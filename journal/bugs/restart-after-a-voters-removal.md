# A full restart just after a voter's removal closed the catalog

**Found by** a model acting as a tester. All nodes were killed within 50 ms of a drained voter's removal, and one stayed down. etcd had a leader and two members of three, yet nothing could be opened.

**Cause.** The nodes' saved list still had four voters, so a member counted only once three agreed. The removed one never runs again. Only a member that counts publishes etcd's real list.

**Fix.** A starting member that finds too few to compare with asks etcd, behind a barrier. If that list is later than the saved one and lacks exactly one voter, the quorum is that of the list.
Publishing sooner would only have narrowed the window.

**Test.** `Membership.ARemovalThatWasNeverPublishedLowersTheQuorumButAnOldLogDoesNot`. It calls the new function, so it could not be run before the fix. A system test would have to hit the window, and would race.

**Cost.** None. A member still starts only beside a quorum of the saved list, so the removed voter's node must be running too.

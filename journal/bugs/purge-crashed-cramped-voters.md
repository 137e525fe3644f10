# A purge crashed the etcd of voters that had little space

**Found by** a model as tester. No release had it. Two of three voters had 40 MB free. With purges in a stream, both their etcds ended at once, and ten times in 100 s. With plain removals none did.

**Cause.** A member checked only its own free space before a round of erasure, but its filling goes to every member's log.

**Fix.** It first asks the other members' nodes, by `catalog.room`.

**Test.** `test_no_voter_fills_the_log_of_one_that_is_short_of_space`. It fails without the fix.

**Cost.** One voter that is short of space delays the erasure on all. One that is silent, or runs 0.7.0, is not asked and can still be filled.

**Later.** Such a voter now holds up the round too, if its etcd answers. The test's second case freezes the node and leaves its etcd running, and
fails on 0.7.1. A voter whose etcd is down holds up nothing, and can be sent up to 64 MB when it returns. The others keep their quorum then.

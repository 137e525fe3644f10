# Voters whose disks hang were awaited as if they were slow

**Found by** a model as tester, before the release. With the flushes of two or three of three voters held up by `strace`, opens failed only after 7 to 30 s. Release 0.7.0 takes 1.6 s. With the voters cut off from each other, but not from the nodes, they took up to 2.1 s.

**Cause.** The new [roll call](../a-slow-catalog.md) took a majority that says "I have a leader" for a quorum. A member whose disk hangs says that for ever, since the loop that would notice the leader's silence is the one that waits for the disk. One that is cut off says it for up to a second.

**Fix.** The roll now asks for a member's status, and counts only while there is a reason to think that waiting helps: a member has applied more of the log since its last answer, or has needed 100 ms even to answer. The first covers slow disks, and the second starved processors.

Asking for the leader's own word was weighed. It would not cover a leader whose disk hangs too. Our first try took a member's first answer for movement, so a node that was asked late still vouched for a split catalog.

**Test.** `RollCall.ALogThatStandsStillIsAwaitedOnlyWhileMembersAreSlowToAnswer`, which fails if every answer counts. On real nodes, three shapes of hung disks and the split then failed within 1.61 s. None of 38 opens failed with flushes of 450 ms, where 0.7.0 failed 54 of 56, and none of 65 with members that were stopped at random.

**Cost.** A catalog whose every flush takes over a second is called unavailable, as in 0.7.0. On a host so busy that hung members also answer slowly, the error still comes late.

# A command can miss a tied election in etcd (open)

**Found by** a model that looked for tests which fail by chance.

**How it shows.** We killed the node of etcd's leader 611 times on a busy machine, and ran `info` at once. 607 elections took one vote, and the slowest of those commands 1.09 s. Four were tied, and one of those commands failed as `unavailable`.

**Cause.** A vote begins after 0.5 to 0.95 s. Two can outlast the 1.45 s that a command has for its open. It cannot wait longer, since a catalog that stays away must be reported within 2 s.

**What failed.** We built the nodes with an election timeout of 350 ms, in which two votes fit. No command failed in 604 kills, but no vote was tied either, so that shows little.
And a leader that stalled for 420 ms, as on a slow sync, was deposed in 4 of 40 tries, against none at 500 ms. Stalls are far more common than tied votes, so it was undone.
etcd draws each timeout between the setting and its double, so members cannot be given ranges that never meet, short of waits of several seconds.

**Test.** `KnownIssues.ACommandOutlastsATiedElection` is expected to fail. `test_an_open_outlasts_an_election_unless_the_vote_is_tied` allows that error after a tie, so a tie does not fail it.

**Further options, none of them built.** Raft sets no bound on an election, so no timeout ends this. Waiting while a quorum of voters answers would end it for `info`.
But if the dead leader and one more silent node hold both copies of an extent, a slice would then be told `unavailable` after 2 s, since the client learns the holders only from the open.
The sound way is to open without a leader: read the entry from one member, and require the markers of all witnesses but one, as for a catalog that may have forgotten.
That changes the proof of the third promise, and needs the control plane's simulation.

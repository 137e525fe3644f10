# A command can miss a tied election in etcd

**Found by** a model that looked for tests which fail by chance.

**How it shows.** We killed the node of etcd's leader 611 times on a busy machine, and ran `info` at once. 607 elections took one vote, and the slowest of those commands 1.09 s. Four were tied, and one of those commands failed as `unavailable`.

**Cause.** A vote begins after 0.5 to 0.95 s. Two can outlast the 1.45 s that a command has for its open. It cannot wait longer, since a catalog that stays away must be reported within 2 s.

**What failed.** We built the nodes with an election timeout of 350 ms, in which two votes fit. No command failed in 604 kills, but no vote was tied either, so that shows little.
And a leader that stalled for 420 ms, as on a slow sync, was deposed in 4 of 40 tries, against none at 500 ms. Stalls are far more common than tied votes, so it was undone.
etcd draws each timeout between the setting and its double, so members cannot be given ranges that never meet, short of waits of several seconds.

`test_an_open_outlasts_an_election_unless_the_vote_is_tied` allows that error after a tie, so a tie does not fail it.

**Further options that were not built.** Raft sets no bound on an election, so no timeout ends this. Waiting while a quorum of voters answers would end it for `info`.
But if the dead leader and one more silent node hold both copies of an extent, a slice would then be told `unavailable` after 2 s, since the client learns the holders only from the open.
The sound way is to open without a leader: read the entry from one member, and require the markers of all witnesses but one, as for a catalog that may have forgotten.
That changes the proof of the third promise, and needs the control plane's simulation.

**A second look,** by reading the code, found that each of these breaks a promise, so none was built.

- *Waiting.* At 1.45 s a client cannot tell a second vote that will end at 1.9 s from one that ties again. A slice learns its holders only from the open, and needs about half a second more to find them silent. So any longer wait can report a lost extent later than 2 s. Waiting only if all nodes but one answer avoids that, except for an extent with one copy. But each waiting client would call every node, just when the catalog is slow.
- *Opening without a leader.* A member may lag without having lost anything. If the nodes with a name's newer commit record have lost their disks, a read from that member shows the older version, though the catalog has the newer. The third promise allows that only if the catalog has lost data too.
  Asking most members does not help, since each answers from what it has applied, and only a leader knows what is committed.
- *Fewer ties.* Two members tie if their timers end within one round of votes. The chance is that round's length over the timeout's range, whatever the tick, and a wider range makes every election slower.

Listings and changes wait 10 s, and are not affected. `info` and `link` read no extent, and could wait 250 ms longer. By calculation that saves nine in ten of their failures, but leaves them no time to end within 2 s on a crowded machine.

**Fix.** A client already waits while its node has [lately seen a quorum](../a-slow-catalog.md). A tie is such a sight: with pre-votes, a member enters a new term only if a majority has just consented.
So the roll call now counts the moment at which a majority is found in a new term. One member is not enough, since it gets that far even if every disk hangs. A quorum that is lost holds no vote, and is reported as soon as before.
etcd's status shows only the term of the last entry, so a member without a leader is asked for `/debug/vars`.

We made ties common with a proxy that delayed the members' traffic by 20 ms each way, killed the leader of three, and ran `info` at once.

| Build | Kills | Tied | Of those, failed |
|---|---|---|---|
| 0.7.1 | 300 | 25 | 16 |
| The roll call counts votes, and a client greets its nodes once more just before it gives up | 361 | 36 | 4 |
| Also, the roll is called while members refuse, and not only while they are silent | 356 | 38 | 0 |

Without that last greeting, the news came too late for about one tie in five. Four more commands failed in the first two rows though the term had not risen, which we did not explain.

**Test.** `LinkedEtcd.ATiedVoteShowsAQuorum` ties a vote among real members: it holds up their links until both followers have asked for pre-votes, so that each then votes for itself.
It and `RollCall.AVoteShowsAQuorumOnceAMajorityHasTakenPart` fail if the roll call counts no votes. `OtherEtcd.AMemberTellsTheTermThatItIsIn` guards the use of `/debug/vars`.
`Directory.ACommandOutlastsATiedElection` is the former expected failure, in which the simulation now shows the tie to the nodes. It passes without the last greeting too, so only the table above speaks for that.

A model as tester then lost the quorum, or the leader and a holder, in five ways. All 20 slices were refused within 1.81 s, against 1.80 s on 0.7.1.

**Cost.** It is the waiting that the second look rejected, but only after a tie. If both holders of an extent fall silent in that same moment, a new client is told after the open, and so later than 2 s, as it is beside a slow catalog.
The slowest open above took 3.6 s, with four votes. A node that waits for a catalog without a leader sends each voter up to ten small reads a second.

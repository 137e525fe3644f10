# The last voter waited for the forgotten one that it had removed

**Found by** a model as tester, before the change that caused it was released. Of four nodes one was down, and two voters were forgotten and still ran. The third voter was killed within 50 ms of removing the second, and started again.
In six runs of six the catalog stayed closed. While the forgotten nodes ran, `status` advised `catalog reset`.

**Cause.** The saved list still had two voters, so the member counted only once the other agreed, and that one's etcd never runs again. [The cure for this](restart-after-a-voters-removal.md) asked etcd for its list only after one comparison,
and refused a list of one. Until [forgotten voters gave up their votes](check-passes-with-a-silent-fourth-voter.md), no removal had left one.

**Fix.** A member whose fellow voters are all forgotten asks etcd without a comparison. As before, the list must come from behind a barrier, be later than the saved one, and lack exactly one voter.

**Test.** `test_the_last_voter_may_be_killed_as_it_removes_a_forgotten_one` failed four times of four before the fix. That was its first form, which did not wait for the removal to be durable.

**A second cause** showed when we swept the moment of the kill. Just after the list of one had been published, 3 kills of 12 left etcd itself waiting for the removed member's vote. It stores that an entry is committed only with the next entry,
and an idle catalog has none. The leader now adds one after the removal (`Reconciling.ForgottenVotersGoWithoutSuccessorsOnceAQuorumNeedsThem`).

**What is left.** A kill between those two entries, normally a few milliseconds apart, needs `catalog reset`. Raft has that gap in any step from two voters to one. We kept the step, since without it the catalog closes whenever the forgotten nodes stop.

**Cost.** None was measured. If the forgotten node stops in that moment too, the member does not start, and `status` asks for `catalog found`, as it does whenever forgotten voters stop too soon.

`Etcd.TheLastVoterOutlastsAKillJustAfterTheLastRemoval` makes that state with real members, by leaving out the second entry, and is expected to fail.
etcd's `--force-new-cluster` would open such a member. But it drops the entries past the stored commit index, which may have been acknowledged, so only an operator's reset may do the like.

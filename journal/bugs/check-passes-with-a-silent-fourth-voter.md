# `status --check` passed with one of four voters silent

**Found by** a model, as tester, on 0.4.0. A script removed two voters' nodes by the manual, and waited for `status --check` between the two stops. In 3 of 22 runs the catalog was left without a quorum, until `catalog reset`. Nothing was lost.

**Cause.** While a voter moves there are four, with a quorum of three. The check wanted three running voters, which then leaves none to spare.

**Fix.** It wants every voter to run.

**Test.** `Voters.HealthNamesASilentVoterOfFour`.

**Cost.** None.

**What was left.** If both were stopped at once, the members that remained waited for `catalog reset`, since forgotten voters count as lost only while no member runs
(`test_a_running_member_does_not_wait_for_two_retired_voters_of_three`).

**Two attempts failed.** In both, a member that had had no leader for 10 s stopped itself, so that the nodes would found a catalog. With two voters of three only cut off, the first left two working catalogs.
The second was limited to two of four, and a model, as tester, broke it twice. The list of four can be a second older than etcd's, in which the two are a quorum. And beside two dead nodes the new catalog could not be filled,
so a cut of 16 s closed a cluster that would have recovered. It was undone.

**The third attempt** acts earlier, while the forgotten voters still run and can commit their own removal. If no node can succeed them and a quorum needs them, the leader removes them, down to one voter if need be. No catalog is founded, so a cut cannot leave two.
Our first form passed its test, though by reading it gave a removed node its seat back, as the only candidate. A forgotten node now gets none.
The tests are `Reconciling.ForgottenVotersGoWithoutSuccessorsOnceAQuorumNeedsThem` and the system test above, which fails on 0.7.0 and now waits for the removal before it stops the nodes.

That takes a few seconds, and [`drain --forget` now waits for it](forgotten-voters-were-stopped-too-soon.md). Nodes that are stopped sooner, as when the third voter hangs, still need `catalog found`, and no fix is possible for them: the third voter cannot tell two stopped voters from two that are cut off, and may have undone the forgetting together.
`test_two_forgotten_voters_may_stop_before_they_have_given_up_their_votes` is expected to fail.

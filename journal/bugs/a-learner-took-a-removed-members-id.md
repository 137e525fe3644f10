# A new catalog member took a removed member's id, and held up its successor

**Found by** a model as tester. A rack came back from a snapshot, and one of its nodes was given a new seat. Its etcd ran under the id of the member that had just been removed. The catalog then lacked a voter for two minutes. This had been two leads: that id, and a learner whose first start fails.

**Cause.** A new etcd asks its peers for the list of members, and takes the id that the first answer has for its address. A peer that lags can answer with the old one. The others tell it that it was removed, and it ends. At its second start it has an empty log and knows no peer, so it runs and never joins. A member counted as failing only after two ends, so the leader waited the 120 s in which a learner may catch up.

**Fix.** A learner that ends before it has ever answered is failing, so the leader drops it at once and gives out a new seat. One that runs and has made no log gets 30 s.

**Test.** `Member.ALearnerWhoseFirstStartEndsIsFailing` and `Reconciling.ALearnerThatMakesNoLogIsNotGivenTheTimeToCatchUp`, which both fail without the fix. On real nodes, a wrapper gave a learner the folder of a removed one. The move took 125 s on 0.7.0, and 4 s now. The run of faults that first showed it met the same failure again, and the learner was dropped after 0.1 s.

**Cost.** A learner whose first start fails by chance gets a new seat, a second later, in place of a second start.

**Wrong guesses.** We first killed a learner's etcd at four points of its first start, and had it fail to start and to bind. All of those joined within 4 s.

**Can it vote with its empty log?** It may grant a vote, but that elects nobody. etcd accepts the old list only if it has the same addresses as the present one, say n of them. The learner's addition was committed by a majority of the other n - 1. Each of those either
has that entry, and refuses a candidate without it, or has another id than the old list gives it. The rest and the learner are at most half of n. This is reasoning, and assumes that no other member runs from a snapshot, which the seats guard against.

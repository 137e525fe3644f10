# `status` counted room that repair cannot use

**Found by** a model that compared the planner's rules with `fitness_of`.

**Cause.** `status --check` passed if all other nodes together had room for a node's data. Repair leaves 2% of each node for ingests, and with two racks and two copies it uses only the lost node's rack.

**Fix.** `fitness_of` applies both rules.

**Test.** `Fitness.NorDoesTheRoomThatIsLeftForIngests` and `Fitness.NorDoesRoomInTheRackThatHasTheOtherCopies`. Both fail without the rules.

**Cost.** The problem is reported a little sooner as a cluster fills.

**Not done.** The planner still does not call `fitness_of`. That function judges a whole cluster, and the planner must know what each node can take of one version. They share the vitals and the room for ingests.

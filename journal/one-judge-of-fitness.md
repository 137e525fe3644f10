# One function judges what a set of nodes can do

`can-stop`, `status --check` and an ingest each decided for themselves which nodes count. One counted nodes without a working disk,
another assumed two copies, and a third added up the room of all stripe groups. Models acting as testers found a wrong answer in each.

`fitness_of`, in `control/members/fitness.h`, now takes the cluster's view and the vitals of the nodes that run. It says whether names can be
read, whether a commit record can be synced, whether a new scan can be stored and in how many racks, and whose loss there is no room to repair. To
ask about a stop, a caller leaves those nodes out. The rule for commit records is the one that the commit itself calls, so the two cannot drift apart.

**Options.** A single verdict, "healthy", would be simpler. But three nodes with three copies can never spare one, and must still be upgraded, so a caller
needs to know what would stop. Asking the controller would save passing vitals about, but `status` must work without one.

**Limits.** The room for a repair is a sum over the stripe group, so it can pass a repair that no layout fits. The planner still finds that out by trying layouts.

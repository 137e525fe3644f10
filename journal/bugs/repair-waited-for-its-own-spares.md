# A nearly full repair waited five minutes for its own spares

**Found by** a model as tester. On five or six real nodes, of which all but one had 3% to 6% of room, three of four repairs had not ended after 420 to 480 s.

**Cause.** A stalled repair asks another scan to [shed copies](../shedding-for-a-repair.md), unless room is about to be freed. Any strays of a scan that was stored or moved in the last five minutes counted as such room. But a stalled repair makes spares of its last copies, which are strays too, and stay until it ends. So it waited for itself, and only then began to shed, one grace period at a time.

**Fix.** A repair does not wait for the strays of a version that has lost a holder. A drain or a rebalance still does, since it may otherwise end deleted versions.

**Test.** `RepairEnds.WithoutWaitingForItsOwnSparesToBeFreed`, which failed without the fix. Over 12 seeds of that story, 8 waited without the fix, and none with it. These are the times to the end of the repair on real nodes with a grace period of 10 s, one run each, six clusters on three cores:

| Nodes | Scans | Room | Before | After |
|---|---|---|---|---|
| 5 | 6 | 5% | 467 s | 189 s |
| 5 | 8 | 4% | 386 s | 185 s |
| 6 | 6 | 3% | 350 s | 75 s |

No extent ever had fewer copies, and clients of 0.6.0 and 0.7.1 exported every scan.

**Cost.** A repair may have another scan shed copies where a trim would soon have made room. While it is stalled, it tries again after 30 s where it did after 5 s. The runs above copied between 5% less and 5% more.

**A wrong guess.** We took the tester's runs for stalled. All three like them ended without the fix too, so they were probably only slow. The wait also needs scans that were just stored or moved, as a tester's are.

**Still open.** Each round of shedding takes a grace period. With the default of 60 s, ten of twelve simulated clusters of five nodes and six or eight scans took 8 to 16 minutes, and two never ended. Only a scan that has been repaired can be asked to shed, so a repair stops if none has been, or if those have nothing more to shed. With two scans and 4% of room, it stopped in 8 of 8 seeds (`RepairEnds.ThoughEveryScanNeedsMoreRoomThanTheSmallNodesHave`, expected to fail).
A stalled scan could shed while its lost node stays in its layout. That moves extents which have one copy, and we did not build it.

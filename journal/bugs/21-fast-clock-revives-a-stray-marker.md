# 21. A fast clock let an unacknowledged change undo later ones

**Found by** the project's own records, and then shown in the simulation. A marker reached one node and the catalog was lost. The name was replaced twice. The node returned, and its marker won.

**Cause.** Markers are ordered by stamp first, and the stray one was stamped by a clock that was ahead.

**Fix.** A change that really followed another is further on in version, removal or layout. So a marker that a single node has, and that is ahead of a marked one by its stamp alone, is void, as is one of a version that the
catalog lists as ended. The rebuild passes over it as over a discarded one. If it is further on, it takes effect late, which a change of unknown outcome may.

**Test.** `StrayMarker.WithAStampFromAFastClockUndoesNoAcknowledgedChange`. Three in ten random schedules have clocks up to an hour apart.

**Cost.** The catalog is closed for one rebuild when such a node returns.

**Drains and settings.** One that no running node has heard of is ordered by time, so in 0.4.0 one from a fast clock undid a later change.

**Why no order mends it.** Take two changes, made by nodes that never heard of each other's. In one history the first is made at 12:00 by a clock that shows 13:00, and the second at 12:30. In the other every clock is right, so the
first is made last. If the catalog is then lost and the clocks are set, all nodes have the same bytes in both, and the right answers differ. So the second change would have to be refused.

**The first attempt.** We refused settings, drains and their undoing while two nodes were silent and the catalog was not known to be whole. That also refuses the way out of that state. A node cannot be forgotten unless two active ones
remain, nor a running one unless it is drained, and `GivenUpNodes.LoseNoVersionThatTheRestoredCatalogHadAsPending` failed at such a step. It was not kept.

**The second attempt, which was kept.** The two histories differ *before* the changes, while the nodes still meet. Each answer to a heartbeat now carries the node's time. If more than half of all nodes agree within 3 s,
the controller tells the others how far off they are, and they stamp drains and settings with the agreed time. They keep it by the monotonic clock, so setting the clock does not correct it twice. Where clocks agree, nothing changes.
The tests are `Clocks.*`. A model, as tester, showed that a skew is one heartbeat old, so a slow clock that had just been set stamped changes in the future. A node now ignores the first skew after its clock has jumped.

**The third attempt, which was kept too.** A node that has not run beside most others since its start has only its own clock, and a stored skew would be wrong once the clock is set. But the argument above
has a premise that the failing story lacks: that the catalog is lost *again*. A value that the catalog lacks was set before the catalog went back, and so before any change that has been made in it since. So the catalog now notes
its own changes under `decision/`, each value lists the stamps of the eight before it, and the controller stamps a decision anew when a value that did not follow it outranks it (`src/control/decisions.h`).
No job is planned in between. The tests are `Clocks.AFastOneThatHasNotMetMostNodesUndoesNoLaterChange` and `Clocks.ARestoredCatalogUndoesNoChangeThatFollowedItsOwn`.

Three simpler rules were reasoned through, and not built:

| Rule | Why not |
|---|---|
| A clock that has not been compared stamps with the last stamp plus one | With right clocks, its change would lose to an earlier one that it had not heard of, which works today |
| The catalog's value always wins against one that did not follow it | A rebuilt catalog has its values from whichever nodes were up. Only a change that an operator made in it is known to be later |
| A decision wins even where both clocks were compared | Two restores in a row can put back a decision that is the earlier, and there the agreed time is right |

**What cannot be mended.** If the catalog goes back a second time before the two sides meet, the argument above holds in full. `docs/guarantees.md` states that as an assumption.

# A node that had just turned read-only ended a deleted version

**Found by** a model that ran more seeds of the simulator. Seed 6293 of `RepairEnds.RandomBadDisksShortagesAndDeathsDuringMoves` said that a deleted version was freed without need. It was given up "since node 2 needs the room" 0.4 s after that node turned read-only. The system was wrong, and the check was right. It was not tried on real processes.

**Cause.** A read-only node has no room and can free none, so nothing gives way for it. But `Grounds::if_room_lacks` took the room from a fresh answer, and whether the node is read-only from its last heartbeat. Until the next heartbeat, a repair that found no layout that fits saw a full node. The version could then not be undeleted.

**Fix.** The answer to `holdings.room` also says whether the node is read-only, so both facts come from one look. Nothing is given up for such a node.

**Test.** `NeedlessRoom.IsNotMadeOnANodeThatHasOnlyJustTurnedReadOnly`, which we saw fail without the fix. The seed passes too.

**Cost.** One field in a reply. A node of an earlier release does not send it, and is judged by its heartbeat as before.

**Not covered.** If only one of a node's disks turns read-only, the node can still free room on the others, and a repair may still ask for that.

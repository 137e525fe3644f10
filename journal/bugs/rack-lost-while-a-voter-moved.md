# A rack that failed while a voter moved closed the catalog

**Found by** a model acting as a tester, on nine machines in three racks. A drained voter's successor was its neighbour, so for a moment one rack had three voters of six. That rack lost power, and nothing could be opened.

**Cause.** Hosts were ranked only by the spread after the move, and a tie went to the lowest id.

**Fix.** Ties go to the host with the best spread during the move, which gives each of three racks two voters.

**Test.** `Voters.AMoveDoesNotGiveOneRackHalfOfThemOnTheWay` failed before the fix.

**Cost.** None.

**Still open.** If the rack with one voter has no further node, a move still passes through three voters of six. Removing first was considered, but leaves another rack with two of four, which
is no safer. Only a change of two members at once would be. `Voters.NoRackHasHalfOfThemOnTheWayThoughTheThirdHasOneNode` is expected to fail.

**Why no order helps.** With one node in the third rack, the voters outlast any rack only as 1+1+1 or 2+2+1. Adding or removing one voter gives an even number, of which one rack has half: 2+1+1, 3+2+1, 1+1+0 or 2+2+0.
So every move passes through such a state. Raft's joint consensus would avoid it, but etcd's calls add, promote or remove one member at a time. A sixth voter on the third rack's only node would too, but a seat is named by its node's address.
The state lasts until the controller has recorded the successor's run, which took about 2 s in the moves that we logged.

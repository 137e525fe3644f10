# A rack that failed while a voter moved closed the catalog

**Found by** a model acting as a tester, on nine machines in three racks. A drained voter's successor was its neighbour, so for a moment one rack had three voters of six. That rack lost power, and nothing could be opened.

**Cause.** Hosts were ranked only by the spread after the move, and a tie went to the lowest id.

**Fix.** Ties go to the host with the best spread during the move, which gives each of three racks two voters.

**Test.** `Voters.AMoveDoesNotGiveOneRackHalfOfThemOnTheWay` failed before the fix.

**Cost.** None.

**Still open.** If the rack with one voter has no further node, a move still passes through three voters of six. Removing first was considered, but leaves another rack with two of four, which
is no safer. Only a change of two members at once would be. `Voters.NoRackHasHalfOfThemOnTheWayThoughTheThirdHasOneNode` is expected to fail.

# A node with a fast clock hid tokens from `revoke`

**Found by** a model as tester. One node's clock was a year ahead. Through it, `token revoke NAME` exited with 0 and left one of that name's tokens working, and a token for an hour lasted a year. The node also called everybody's 90-day tokens expired, which failed most of their commands.

**Cause.** Tokens went by the node's own clock, and the list drops those that have long expired.

**Fix.** The list goes by the time that most nodes have, as drains and deletions do. It is set every 2 s, and runs on the monotonic clock in between. A dropped token comes back from the other nodes' lists.

**Test.** `TokenService.JudgesExpiryByTheTimeThatMostNodesHave`. It uses the new interface, so it cannot be built with 0.7.1. It fails when the service no longer gives the list that time. The tester's case, on a shifted clock, fails with the programs of 0.7.1 and passes with the fix.

**Cost.** None was measured. The own clock still decides for a few seconds after a start or a jump, and while no time has a majority.

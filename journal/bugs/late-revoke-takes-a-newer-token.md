# A delayed `token revoke NAME` could revoke a newer token

**Found by** a model as tester. It was seen by reading the code, and not with a paused node. A command repeats its call on another node, and the first may take it up after the name has a new token.

**Cause.** The call named only the name.

**Fix.** The command first lists the name's unrevoked tokens, and sends their ids. A node that finds them all revoked takes the call for a repeat. Revoking only those ids would have spared a token that the listing node had not heard of.

**Test.** `test_a_late_repeat_of_a_revocation_spares_the_names_next_token` sends the repeat itself. It fails without the fix.

**Cost.** One more call. A repeat still revokes all if the name had no unrevoked token, or if the node or the command is of 0.7.0.

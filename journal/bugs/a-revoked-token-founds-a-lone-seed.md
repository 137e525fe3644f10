# A revoked admin token founded a cluster of one seed again

Since 0.5.0 [only a command creates a catalog](../only-a-command-founds.md). That replaced the automatic founding described here, and ended the ways in which a file, an old folder or a token could found a cluster again.

**Found by** a model as tester, in the last check before the release.

**How it showed.** Six nodes with one seed were all off. The seed was replaced by a blank machine, and a revoked admin token ran `catalog found` on it. Once a second blank machine had joined, valid clients were
told `not_found` for acknowledged scans, and versions began at 1 again. When the survivors started, the old scans took their names back. Nothing was lost.

**Cause.** A node that has met no other cannot know of revocations, but must let an admin found the cluster, or one with a single seed could never start. `rebuild --force` had this hole before `catalog found` was
allowed there. The manual said that neither could do harm.

**Fix.** Issuing a token takes two nodes, and a cluster of one seed has no second node until it is founded. So any token but the one that `init` wrote shows that the cluster is not new. A node that can check no token
now takes a founding, by either command, from that token alone.

**Test.** `test_a_revoked_token_does_not_found_a_blank_lone_seed`.

**Cost.** A valid later token cannot found a lone blank node either. Such a node has no scan to save.

**What is left.** The token that `init` wrote founds the seed even if it has been revoked (`test_the_first_admin_token_does_not_found_a_blank_lone_seed_once_it_is_revoked`, expected to fail). That token and blank machines are,
byte for byte, the first day, as with [an unused copy of the files](21-blank-seeds-found-a-new-cluster.md).

**An option not taken.** The founding could be held back until the tokens have been compared, as a lone `catalog reset` is. But a new cluster must then be founded once a second blank machine asks to join, which is just how this showed.
Without that machine it would help a little: after a founding by that token, clients that polled were told `not_found` up to 6 times as the old nodes started, in 3 of 4 runs. It was not built.

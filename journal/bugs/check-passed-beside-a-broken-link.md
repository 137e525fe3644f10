# `status --check` passed beside a broken link

**Found by** a model as tester. It was a lead: the link showed only if the command happened to ask one of its ends.

**Cause.** One node probed the others, and no other pair was tried.

**Fix.** If `--check` has found nothing else, it asks each node which others it reaches. A link counts if it fails twice, and its far end answers the client in between.

**Test.** `Status.FindsABrokenLinkBetweenTwoOtherNodes`. It calls a new function, so it could not be run on the earlier code.

**Cost.** Each of up to 32 nodes probes all the others. In a larger cluster each run asks other nodes, so one run may miss a link.

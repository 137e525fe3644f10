# `--prune` trusted a listing that could miss an old node's rename

**Found by** a model as tester. It was seen by reading the code, and the loss was not reproduced.

**Cause.** A listing counted as complete if the node that gave it follows renames. A node of 0.6.0 renames without an entry in that log.

**Fix.** Before and after its listing, a backup has a node ask all others for revision 4. If any refuses, the copy of a renamed scan is kept unless its new name is seen. A silent node does not count, so a dead one delays no pruning.

**Test.** `Renames.AreNotTakenForLoggedBesideAnOldNode`, and by hand in a cluster with a node of 0.6.0. That showed a first attempt to be wrong: it looked for the code `invalid`, but a refusal is `unavailable`, like silence.

**Cost.** Two calls to every node for each listing of a backup.

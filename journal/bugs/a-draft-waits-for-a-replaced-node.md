# A draft waited for a replaced node

**Found by** a model as tester. Three nodes kept three copies, and one was replaced during an ingest. Each repeat failed after 182 s, and
renewed the draft.

**Cause.** Lost nodes counted as fit, and a draft could gain none.

**Fix.** The draft goes on without lost nodes, and is widened at its end. See [the rule](../widening-before-the-commit.md). If that leaves
fewer than two, the command fails, naming the node and `rm --drafts`. Nothing is discarded, since the node may return.

**Test.** `Drafts.GoOnWithoutALostNodeAndAreWidenedToAnother`. It uses the new call, so it could not be run on the old code.

**Cost.** None.

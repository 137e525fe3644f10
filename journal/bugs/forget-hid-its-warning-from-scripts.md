# `drain --forget --json` hid that the catalog needed the node

**Found by** a model as tester, on five real nodes. With one voter dead, it drained and forgot another. The text warned that the node must keep running. With `--json` nothing did, and stopping the node closed the catalog.

**Cause.** [The new warning](forgotten-voters-were-stopped-too-soon.md) was added only to the text.

**Fix.** The object has `votes_needed`.

**Test.** `test_a_script_is_told_when_the_catalog_still_needs_a_forgotten_node`, which we saw fail without the fix.

**Cost.** None. The command still exits with 0, since the node is forgotten.

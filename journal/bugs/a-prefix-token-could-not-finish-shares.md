# A token with a prefix could not finish shares or resume a draft

**Found by** a model as tester. With no fault, the last share failed each time with "that version was renamed, removed or replaced". So did a resumed draft. 0.7.0 did both, and 0.7.1 had the bug. Nothing was lost.

**Cause.** Such an ingest reads back what was stored earlier, to make the coarse levels. Since 0.7.1 a node lets a token with a prefix read only a version that has such a name now, and it knew only committed versions. No test gave shares a token with a prefix.

**Fix.** A pending ingest has its name too.

**Test.** `test_a_token_with_a_prefix_commits_an_ingest_in_shares` and `test_a_token_with_a_prefix_resumes_a_draft`, which both fail on 0.7.1. `Drafts.AreReadOnlyByTheirOwnNameAndOnlyWhileTheyLast` guards the other side: a pending ingest has no name but its own, and none once it is abandoned. It too was seen to fail without the fix.

**Cost.** One more read of the catalog when a node has no record of a version that such a token asks for. Not timed.

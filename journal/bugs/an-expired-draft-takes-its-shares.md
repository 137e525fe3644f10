# An expired draft took its shares along

**Found by** a model as tester. Share 0 ended, its draft expired, and share 1 began another. Both exited with 0, and no scan appeared.

**Cause.** The controller erased the draft, and nothing remembered that a user had been told of a finished share.

**Fix.** When a draft expires or gives way for room, its row stays with the numbers of the shares that had ended. The next draft of that
key inherits them. The share that would have been the last stores their parts too, and commits.

**Test.** `test_the_last_share_stores_the_parts_whose_draft_has_expired`, which was seen to fail on 0.7.1, where the first share exits with 2.
`Drafts.TheShareThatWouldHaveBeenLastLearnsOfAnExpiry` adds two expiries in a row.

**Cost.** A row of about 200 bytes stays until its key is used again, or until `rm --drafts` or a purge. The last share can take as long as
the whole ingest. It needs the new client, controller and nodes.

**The first fix** had that share fail, and name the others. A model as tester found that if share 0 was the one, a loop over all shares
stopped at it every time. Storing the lost parts had been rejected for fear that in a rerun each share would take on all that is left.
But only one share does so, and only once all others have ended, before the expiry or after it.

**A sibling**, which a model found by reading: if the last share was killed between its end and its commit, and was run again after the
expiry, it exited with 0 and nothing was stored. Now the first share to end again completes the scan.
`Drafts.TheFirstShareToEndAgainLearnsOfAnExpiryAfterAllHadEnded` was seen to fail.

**Rejected.** Failing at the next start would also fail a plain rerun. Failing only once would let a scheduler's retry exit with 0.

# An expired draft took its shares along

**Found by** a model as tester. Share 0 ended, its draft expired, and share 1 began another. Both exited with 0, and no scan appeared.

**Cause.** The controller erased the draft, and nothing remembered that a user had been told of a finished share.

**Fix.** When a draft expires or gives way for room, its row stays with the numbers of the shares that had ended. The next draft of that
key inherits them. The share that would have been the last saves its part, fails, and names those to run again.

**Test.** `test_a_share_fails_if_the_others_draft_has_expired` was an expected failure.
`Drafts.TheShareThatWouldHaveBeenLastLearnsOfAnExpiry` adds two expiries in a row.

**Cost.** A row of about 200 bytes stays until its key is used again, or until `rm --drafts` or a purge. If all shares are run again at
once, one can fail though the others go on to commit. It needs the new client, controller and nodes.

**Rejected.** Failing at the next start would also fail a plain rerun of all shares in order. Letting the last share store the lost parts
needs no error, but in a rerun of hundreds of shares each would then take on all that is left.

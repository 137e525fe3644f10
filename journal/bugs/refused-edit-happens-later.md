# A refused change was made later, and a failed `rm` had removed the scan

**Found by** a model as tester. A paused node held an `rm`, `rename` or `undelete`. Another node refused the repeat, and the first
made the change when it woke. With a cut link, `rm` said only that no node had answered.

**Cause.** The client forgot that an attempt was unanswered. `rm` had its own path, with no ticket.

**Fix.** `Directory::change` turns any failure after an unanswered attempt into "cannot tell". `rm` has a ticket as the edits do,
so any later edit voids it, and it knows itself after an `undelete`. Recording refusals in the commit record would give a sure
answer, at the price of a replicated write for each refusal.
A ticket also lists the name's drafts, so that a late purge or `rm --drafts` spares newer ones. That part has no test of its own.

**Test.** The first three tests of `Outcomes`.

**Cost.** A refusal that follows a failed attempt is now `unavailable`, with the refusal in its message.

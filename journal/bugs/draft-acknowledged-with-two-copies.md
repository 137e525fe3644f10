# A resumed draft was acknowledged with two copies where three were wanted

**Found by** a model as tester, by reading. After `ingest --share 0/2` and `settings --copies 3`, `ingest --share 1/2` committed a scan with two copies of every extent. Repair added the third only afterwards.

**Cause.** A draft keeps the layout that it began with, for up to a day.

**Fix.** An ingest that joins a draft gets that layout with the third copy added. The first two stay where they are, so the nodes make the third when the client confirms the draft. A draft with too few nodes starts again.

**Test.** `test_a_draft_is_acknowledged_with_the_copies_that_are_wanted_now` counts copies in the files, and fails without the fix.

**Unchanged.** An ingest that is running when the setting changes commits with two copies, and repair adds the third.

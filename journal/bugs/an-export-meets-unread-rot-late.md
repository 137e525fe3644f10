# An export meets rot that no holder knows of only when it reads it

**Found by** a model as tester. It spoiled both copies of a reduced extent, and of one that it is made from. On disks of 2 MB/s the first export failed after 12.6 s, and repeats after 1.6 s. No answer was wrong.

**Cause.** A long read looks ahead by asking the holders what they lack. Only a read shows rot, so they do not know yet.

**Fix.** None. To fail within 2 s, the nodes would have to read every needed extent in that time. The scrub finds such rot within a week.

**Test.** `test_rot_that_no_holder_has_read_is_reported_in_time`, which is marked as expected to fail. The fourth promise speaks of copies that are out of reach, and does not plainly leave rot out.

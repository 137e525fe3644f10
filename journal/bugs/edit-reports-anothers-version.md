# An edit returned another user's version

**Found by** a model as tester. A correction made version 30 and returned version 31, which had other voxels.

**Cause.** The node answered with whatever was current when it read the name back.

**Fix.** It answers with the record that it wrote. A node that only gets the repeat finds that version among the current and
deleted ones, with any tags set since, or says that the change was made and the scan has gone.

**Test.** `Outcomes.AnEditReportsTheVersionThatItMade`.

**Cost.** None.

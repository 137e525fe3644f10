# A repeated share failed while a node was down

**Found by** a model as tester. It was told that the name exists, or with `--replace` began a new draft. In 0.6.0 it reported the version.

**Cause.** The check of a receipt took a silent holder for a lost copy.

**Fix.** `scan.copies` also says whether the scan is `sound`: no holder lacks a copy, and too few are silent to have all the copies of an
extent.

**Test.** `test_a_share_that_is_repeated_while_a_node_is_down_reports_the_version`. Seen to fail without the fix.

**Cost.** None. A node of 0.6.0 does not say that, so through it the share still fails.

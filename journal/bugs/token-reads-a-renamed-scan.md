# A token read a scan that had left its prefix

**Found by** a model as tester. Over the wire protocol, a token with a prefix fetched extents 10 s after the scan was renamed out of it, removed or replaced.

**Cause.** A node checked only that the version had once had the name.

**Fix.** For a token with a prefix, the node's own record of the version must show it as the scan of that name. Otherwise the catalog decides, and the ask is turned away as `overloaded` meanwhile, which makes every release's client ask again. A replaced version stays readable for 5 s, so that viewers move on without an error.

**Test.** `test_a_token_with_a_prefix_reads_only_what_has_the_name_now`. It fails on 0.7.0.

**Cost.** One hash and one lock for each ask of such a token. After a restart its first ask of a scan waits for the record to be read. Neither was measured. Without a catalog a node keeps serving, since open scans must keep slicing.

A first draft doubted only a record that showed another name. A node with no record would then have borrowed the extents for the token.

This fix [refused ordinary reads](prefix-check-refused-ordinary-reads.md), and its rules have changed since.

# The nodes' check of a prefix refused ordinary reads

**Found by** a model as tester. No release had it. With a token with a prefix, an export ended as `not_found` if its scan was replaced, or renamed within the prefix. So did 11 of 12 slices just after a name was removed and ingested again, or swapped by two renames. Release 0.7.0 served them all. And while the catalog was down, a node served a scan that its own record showed to have left the prefix.

**Cause.** A node judged by the name in the ask, and by the time of the ask. The client took the refusal as final. With no answer from the catalog, the node always served.

**Fix.** A node serves a version whose record has any name within the prefix. It serves a replaced one on connections that are older than the replacement. A refused slice opens its name again, once for each version, and a refused long read says whether its scan was replaced. Without the catalog, a node whose record is against a read turns it away as `overloaded`, since that record may be out of date and another holder may serve.

**Test.** `test_a_read_outlasts_a_replacement_and_a_rename_within_its_prefix`, `test_a_token_with_a_prefix_follows_its_name_to_another_scan` and `test_a_node_with_no_catalog_keeps_a_renamed_scan_from_a_prefix`. Each fails without the fix.

**Cost.** A name is copied for each ask of such a token. A client of 0.7.0 still gets `not_found` for up to half a second after a name passes to another scan.

A node that [missed the rename](a-node-that-missed-a-rename-serves-on.md) was mended later.

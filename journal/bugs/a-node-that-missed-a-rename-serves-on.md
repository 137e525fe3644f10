# A node that missed a rename served the former prefix

**Found by** a model as tester. A node was down during a rename, and came back while the catalog had no quorum. It served the scan to a token with the former prefix.

**Cause.** Its own record vouched for the read, and only the controller corrected records.

**Fix.** A node compares each record that such a token uses with the name's metadata replicas: before the first read after its start, and then every 5 s in the background. That needs no catalog. If the name has changed, it fetches the record of the other holders and judges by that, so a correction or a rename within the prefix stays readable. If no holder answers, only connections that are already open go on. A node with no record no longer serves a name that is known to be vacant. Nothing is written to the disks.

**Test.** `test_a_node_with_no_catalog_keeps_a_renamed_scan_from_a_prefix`, whose second case was expected to fail. It now has a removal too, and three scans that must stay readable.

**Cost.** For tokens with a prefix, each ask takes one more lock and copies a name, and a node makes about three small calls every 5 s. Neither was measured.
The first ask of a scan after a node's start waits for the replicas. With two of four nodes frozen it took 30 ms or 1 s, depending on the name, against 10 ms on 0.7.1.
A model as tester saw 2 s, because each scan was compared twice in a row and the next waited behind that. It is now compared once.

**A bounded time of trust** was weighed: refuse such tokens once the catalog has been away for some time. It would end their open scans in every long outage, which breaks the promise that open scans keep slicing, to guard against a change that was made before the outage. The other nodes know of that change, so asking them costs no availability.

**What is left.** A node that reaches no node which knows of the change cannot tell. If it reaches none at all, it refuses all tokens after 30 s.
`test_nodes_that_all_missed_a_rename_keep_the_scan_from_a_prefix` shows it with two such nodes, and is expected to fail. To them it looks like any outage in which nothing was renamed, and there open scans must keep slicing.

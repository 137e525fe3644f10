# A purge left the patient's name in the nodes' files

**Found by** a model as tester. A minute after `rm --purge`, the name was in etcd's log and database on every voter.

**Cause.** etcd keeps old values, and nothing told it to drop them. Reading the code showed a second place: a node that was away, or whose scan's name was used again, kept an earlier commit record for ever.

**Fix.** Every node [erases its own files](../erasing-purged-attributes.md) after a purge.

**Test.** `test_a_purge_erases_a_scans_attributes_from_the_nodes_files`, with a node that is down, a reused name and a rename. It fails on 0.7.0.

**Cost.** See the design's page.

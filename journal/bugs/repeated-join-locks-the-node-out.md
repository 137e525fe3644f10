# A repeated `join` locked the node out

**Found by** a model as tester. Root repeated `join` without `--user`, or the power failed just after one with it. The node could
not read `node.json`.

**Cause.** A replaced file became its writer's. `join` changed the owner afterwards, only on request, and did not sync that.

**Fix.** `write_file_durably` gives the draft the old file's owner, group and mode before the sync. It keeps no mode that lets
everyone read, and no owner in a folder that everyone can write, since the content may be a token. `join` defaults to the folder's
owner, and syncs.

**Test.** `test_a_repeated_join_leaves_the_node_to_its_user`.
It was not run against the old code, on which the tester's script fails.

**Cost.** `join` syncs the file systems of the folder and the disks.

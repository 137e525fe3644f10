# A strict umask shut a node out of its disks

**Found by** a model as tester, who followed the steps of deployment with the `.deb` under umask 077. `join --user` exited with 0, and the node called every disk failed, with "Permission denied". Under umask 022 the same steps worked.

**Cause.** Where the folder above a disk's folder did not exist, `join` made it as root, with root's umask, so the node's user could not pass through it.

**Fix.** When root joins a node, the folders that it makes above the node's own can always be passed through. Who may list them still follows the umask.

**Test.** `test_a_strict_umask_does_not_shut_a_nodes_user_out`, which failed without the fix.

**Cost.** None.

The same reading showed that the steps for the `.tar.gz` linked only one of the two programs that its units run. They now link both.

# A test asked for the status before any node listened

**Found by** CI, which refused a955989e for `test_an_unused_copy_of_the_files_does_not_found_the_cluster_again`. It had passed 48 runs under load on 0.6.0.

**Cause.** The test was wrong, and not the system. `Deployment.start` returns as soon as the process exists. The test waited until one of three new nodes answered, killed that one, started it again and ran `status`. In CI's logs node 0 first served at 38.505 s, and the next to listen was node 2, at 38.746. In between no node listened, and `status` rightly failed at once.

**A wrong guess.** The restarted node was thought to have exited. Its log shows it serving at 38.782.

**Fix.** Dozens of tests run a command just after a start, so the harness has the rule. A deployment's command first waits until each started node has logged that it serves, or has ended. `join` and `catalog found` do not wait, since the product promises that they wait by themselves. Nodes still start side by side, and no assertion changed.

**Test.** With each node's start delayed by a different time, the old harness fails in the same way, and the new one passes.

# `can-stop` counted a node that refused every client

**Found by** a model as tester. One of seven nodes was restarted on a machine that could not resolve names. `can-stop` called another node's stop safe, and the scan could then not be read.

**Cause.** The node answered the others, so its copies counted. It could not call them, so it had no news of revocations, and refused every token.

**Fix.** `can-stop` makes an ordinary read of every other node that runs, and names those that do not serve it. That needs nothing new of the nodes, and also covers one that is closed to clients by a firewall. That alone let the test fail in one run of 40: the node served that read, probably because another had just called it about tokens, which ends its doubt for 30 s. So a node that is still `starting` counts as closed too.

**Test.** `test_no_stop_is_safe_beside_a_node_that_refuses_clients`, which fails with 0.7.1.

**Cost.** One connection to each node. `can-stop` must run on a machine that reaches them all.

`status` still counts such a node's copies. It shows the node as `starting`, `--check` fails for its links, and an alert fires.

"""A change has a line in the audit log, or is not made."""

import os
import resource

from conftest import wait_until


def test_a_node_that_cannot_log_makes_no_change_but_revokes(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "8,8,8")
    cluster("token", "create", "ann")
    cluster.down()
    size = 30 << 20  # No other file of these nodes is as large, so a limit stops only the log.
    for node in range(2):
        os.truncate(cluster.node_dir(node) / "node.log", size)
    cluster.run(
        "up", "--dir", cluster.dir, restore_signals=False
    )  # Like Python, the nodes then ignore SIGXFSZ.

    def limit_files(most):
        for node in range(2):
            resource.prlimit(cluster.pid(node), resource.RLIMIT_FSIZE, (most, resource.RLIM_INFINITY))

    def warned():
        return any("audit log" in warning for warning in cluster.status()["warnings"])

    limit_files(size)
    assert "audit log" in cluster.run("rm", "a", "--purge", status=3).stderr
    cluster("info", "a")
    assert warned()
    cluster("token", "revoke", "ann")
    limit_files(resource.RLIM_INFINITY)
    wait_until(lambda: not warned())
    cluster("rm", "a", "--purge")

"""A change has a line in the audit log, or is not made."""

import os
import resource

import pytest
from conftest import wait_until

LOG_BYTES = 30 << 20  # No other file of these nodes is as large, so a limit stops only the log.


def limit_files(cluster, most):
    for node in range(2):
        resource.prlimit(cluster.pid(node), resource.RLIMIT_FSIZE, (most, resource.RLIM_INFINITY))


def warned(cluster):
    return any("audit log" in warning for warning in cluster.status()["warnings"])


@pytest.fixture
def cluster(start_cluster):
    """Two nodes whose logs are full."""
    cluster = start_cluster(nodes=2, disks=1)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "8,8,8")
    cluster("token", "create", "ann")
    cluster.down()
    for node in range(2):
        os.truncate(cluster.node_dir(node) / "node.log", LOG_BYTES)
    # Like Python, the nodes then ignore SIGXFSZ.
    cluster.run("up", "--dir", cluster.dir, restore_signals=False)
    limit_files(cluster, LOG_BYTES)
    return cluster


def test_a_node_that_cannot_log_makes_no_change_but_revokes(cluster):
    assert "audit log" in cluster.run("rm", "a", "--purge", status=3).stderr
    cluster("info", "a")
    assert warned(cluster)
    cluster("token", "revoke", "ann")
    limit_files(cluster, resource.RLIM_INFINITY)
    wait_until(lambda: not warned(cluster))
    cluster("rm", "a", "--purge")


@pytest.mark.xfail(reason="a full log must not stop a revocation", raises=pytest.fail.Exception, strict=True)
def test_a_revocation_is_logged_though_the_log_was_full(cluster):
    cluster("token", "revoke", "ann")
    limit_files(cluster, resource.RLIM_INFINITY)
    wait_until(lambda: not warned(cluster))
    if not any(b"revoked the tokens" in log.read_bytes() for log in cluster.dir.glob("node-*/node*.log*")):
        pytest.fail("no log has its line")

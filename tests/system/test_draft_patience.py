"""A draft is tied to its nodes, so it waits for those that it needs."""

import subprocess

import pytest
from conftest import wait_until
from scans import exported
from test_drafts import raw_file, voxels


def test_a_share_waits_for_a_node_that_is_down_as_it_starts(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1)
    command = [*raw_file(tmp_path / "a.raw"), "--name", "a", "--share"]
    cluster.kill(2)  # So the draft has only the other two.
    wait_until(lambda: cluster.status()["nodes"][2]["state"] == "down")
    wait_until(lambda: cluster(*command, "0/2", status=None).returncode == 0, 60)
    cluster.up()
    wait_until(lambda: {node["state"] for node in cluster.status()["nodes"]} == {"up"})
    cluster.kill(0)
    wait_until(lambda: cluster("ls", status=None).returncode == 0)
    with cluster.popen(*command, "1/2") as share:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                share.wait(2)
            cluster.up()
            assert share.wait(90) == 0
        finally:
            share.kill()
    assert exported(cluster, "a") == voxels().tobytes()

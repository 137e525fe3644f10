"""Power cuts, and stops that an operator plans."""

import contextlib
import os
import signal

from conftest import wait_until

SMALL = ("--dims", "70,70,40")


def stop(cluster, *nodes):
    for node in nodes:
        os.kill(cluster.pid(node), signal.SIGTERM)
    wait_until(lambda: not cluster.pids(nodes), 60, "the stop")


def names(cluster):
    return [scan["name"] for scan in cluster.json("ls", status=None).get("scans", [])]


def test_power_returns_without_a_rack(start_cluster):
    cluster = start_cluster("--racks", 3, "--threads", 1, nodes=7, disks=1, cache_mb=16)
    cluster("ingest", "phantom:1", "--name", "a", *SMALL)
    cluster("can-stop", "--rack", 1, "--wait-s", 90)
    assert cluster.json("maintenance", "--rack", 1, "--for-s", 3600)["nodes"] == [0, 3, 6]
    cluster.kill_all()
    with contextlib.ExitStack() as running:
        for node in (1, 2, 4, 5):
            running.callback(
                running.enter_context(cluster.popen("node", "--dir", cluster.node_dir(node))).kill
            )
        wait_until(lambda: names(cluster) == ["a"], 90, "the listing")
        assert cluster.json("ingest", "phantom:2", "--name", "a", "--replace", *SMALL)["version"] == 2
        assert cluster("status").stdout.count("in maintenance for") == 3
        assert not cluster.json("can-stop", 1, status=1)["safe"]


def test_the_commands_need_a_node_or_a_rack_that_exists(cluster):
    for command in (["can-stop"], ["maintenance", "--for-s", 60]):
        assert "name a node" in cluster(*command, status=2).stderr
        assert "no node 9" in cluster(*command, 9, status=2).stderr
        assert "no rack 2" in cluster(*command, "--rack", 2, status=2).stderr
    cluster("maintenance", 0, "--for-s", 10**9, status=2)

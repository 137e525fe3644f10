"""A node that restarts reloads what viewers were using."""

import re

import numpy as np
import protocol
from conftest import wait_until
from test_python import mt

PLANE = {"origin": (0, 0, 3), "u": (1, 0, 0), "v": (0, 1, 0), "size": (248, 248)}


def count(cluster, name):
    pages = "".join(protocol.call(cluster, node, "node.metrics", {})["text"] for node in range(cluster.nodes))
    return sum(map(int, re.findall(rf"(?m)^microtome_cache_{name}_total (\d+)", pages)))


def test_a_restart_keeps_what_was_hot_and_a_purge_does_not(start_cluster):
    cluster = start_cluster(nodes=3)
    voxels = np.random.default_rng(1).integers(0, 256, (40, 248, 248), np.uint8)
    with mt.connect(cluster.dir) as client:
        client.ingest("viewed", voxels)
        client.open("viewed").slice(**PLANE)
    cluster.down()
    cluster.up()
    # The plane crosses 64 of the 128 extents. A hedge may have had some read on both holders.
    wait_until(lambda: count(cluster, "reloads") >= 64, what="the reloading")
    assert count(cluster, "misses") == 0
    with mt.connect(cluster.dir) as client:
        assert (client.open("viewed").slice(**PLANE) == voxels[3]).all()
    assert count(cluster, "hits") > 0

    def lists():
        return list(cluster.dir.glob("node-*/hot-list*"))

    assert lists()
    cluster("rm", "viewed", "--purge")
    wait_until(lambda: not lists(), what="the end of the lists")

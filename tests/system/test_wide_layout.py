"""A scan on enough nodes to have two sides."""

import json

import numpy as np
import numpy_model
from conftest import wait_until
from scans import as_options
from test_python import mt

DIMS = (620, 620, 130)
SIDES = (set(range(0, 64, 2)), set(range(1, 64, 2)))
PLANE = {"origin": (0, 0, 3), "u": (1, 0, 0.1), "v": (0, 1, 0.1), "size": (620, 620)}


def test_a_slice_asks_one_side_and_outlives_the_loss_of_a_whole_side(start_cluster, tmp_path):
    cluster = start_cluster("--threads", 1, nodes=64, disks=1, cache_mb=16)
    cluster("ingest", "phantom:5", "--name", "wide", *as_options({"dims": DIMS}))

    def cutters():
        trace = tmp_path / "trace.json"
        cluster("slice", "wide", *as_options(PLANE), "--trace", trace, "-o", tmp_path / "slice.npy")
        events = json.loads(trace.read_text())["traceEvents"]
        return {event["args"]["node"] for event in events if event["name"] == "extract"}

    # A node that lags has the other side asked too.
    wait_until(lambda: cutters() in SIDES, what="a slice from one side")

    scans = [mt.connect(cluster.dir).open("wide") for _ in range(6)]
    cluster.kill(*SIDES[1])
    expected = numpy_model.cut(numpy_model.phantom(5, DIMS), **PLANE)
    for scan in scans:
        assert np.array_equal(scan.slice(**PLANE), expected)

"""A stopped cluster of six nodes, with cubes, records and mounts.json, opens whole as 0.3.0 to 0.4.1 left it.

Each node has two disks, and node 5 is drained.
"""

import shutil

import numpy as np
import numpy_model
import pytest
from conftest import wait_until
from releases import assert_holds, assert_tokens_stand, blocks, unpacked
from scans import ingest_array

VOLUMES = {
    "wide": blocks(1, (400, 300, 65)),
    "replaced": blocks(3, (70, 40, 33)),
    "labels": blocks(4, (100, 40, 9)).astype("<u4") * np.uint32(70_000),
    "noise": numpy_model.noise("float32", 1, (34, 12, 9)),
}


@pytest.fixture(params=["683bf72", "8973bd1", "bd74e83"])
def released(request, tmp_path):
    yield from unpacked(request.param, tmp_path)


def assert_healthy(cluster):
    wait_until(lambda: cluster("status", "--check", status=None).returncode == 0, timeout=60)


def test_it_opens_whole_and_outlives_a_restart_and_a_loss(released):
    for _ in range(2):  # The first start migrates what it must, and the second reads that.
        released.up()
        assert_holds(released, VOLUMES)
        assert_healthy(released)
        assert released.json("settings")["lost_after_s"] == 45
        assert released.status()["nodes"][5]["state"] == "drained"
        assert_tokens_stand(released)
        released.down()
    released.up()
    assert ingest_array(released, "removed", VOLUMES["replaced"])["version"] == 2
    released("rm", "removed")
    released.kill(3)
    assert_holds(released, VOLUMES)


@pytest.mark.parametrize("lost", [["catalog"], ["catalog", "disk-*/notes/*"]], ids=["markers", "records"])
def test_what_is_on_its_disks_rebuilds_the_catalog(released, lost):
    for path in [path for pattern in lost for path in released.dir.glob(f"node-*/{pattern}")]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    released.up()
    wait_until(lambda: released.status()["catalog"] == "ok")
    assert_holds(released, VOLUMES)
    assert released.status()["under_replicated"] == 0

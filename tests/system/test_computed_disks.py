"""A cluster whose disks compute phantoms gives what one with real disks does."""

import json

import numpy_model
from conftest import wait_until
from scans import assert_slice, exported, oblique_plane

SEED, DIMS = 2**31 + 40_000, (320, 264, 72)


def load(cluster, folder, **options):
    folder.mkdir(exist_ok=True)
    scenario = {"nodes": 4, "computed_disks": True, "scans": [{"name": "a", "dims": DIMS, "seed": SEED}]}
    (folder / "scenario.json").write_text(json.dumps(scenario))
    (folder / "trace.jsonl").touch()
    return cluster.run("bench", "load", folder, "--out", folder, **options)


def segment_bytes(cluster):
    return sum(path.stat().st_size for path in cluster.dir.glob("node-*/disk-*/segments/*"))


def test_a_planted_scan_is_exact_and_is_repaired_without_taking_room(start_cluster, tmp_path):
    cluster = start_cluster("--computed-disks")
    load(cluster, tmp_path / "scenario")
    volume = numpy_model.phantom(SEED, DIMS)
    cluster.wipe(3)
    cluster.up()
    wait_until(lambda: list(cluster.node_dir(3).glob("disk-*/segments/*")), 60, "the repair's first segment")
    wait_until(lambda: cluster.status()["under_replicated"] == 0, 60, "the repair")
    assert segment_bytes(cluster) < volume.nbytes / 50
    cluster.kill(0)
    assert exported(cluster, "a") == volume.tobytes()
    assert exported(cluster, "a", "--level", 2) == numpy_model.halved(numpy_model.halved(volume)).tobytes()
    for seed in range(3):
        assert_slice(cluster, "a", volume, level=0, **oblique_plane(volume, seed))
    beyond_the_last_voxels = {
        "origin": (300.2, 250.3, 71.3),
        "u": (0.7, 0, 0),
        "v": (0, 0.6, 0),
        "size": (40, 40),
    }
    assert_slice(cluster, "a", volume, level=0, **beyond_the_last_voxels)


def test_real_disks_take_no_planted_scan(cluster, tmp_path):
    refused = load(cluster, tmp_path / "scenario", status=2)
    assert "--computed-disks" in refused.stderr
    assert cluster.status()["scans"] == segment_bytes(cluster) == 0

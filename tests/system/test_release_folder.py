"""A stopped local cluster's folder, as release 0.1.0 (commit c6fdf5a) left it, opens whole.

The archive has four nodes with their segments, notes, rosters, tokens and etcd's files. Its keys were made for
it and guard nothing else. Never make it again with a later program: add another beside it.
"""

import shutil
import tarfile
from pathlib import Path

import numpy_model
import pytest
from conftest import Cluster, Program, wait_until
from scans import assert_slice, exported, ingest_array, oblique_plane

TYPES = ("uint8", "int16", "uint16", "float32", "rgb8")
VOLUMES = {name: numpy_model.noise(name, 1, (34, 12, 9)) for name in TYPES}
VOLUMES["replaced"] = numpy_model.phantom(2, (70, 40, 33))


@pytest.fixture
def released(tmp_path):
    with tarfile.open(Path(__file__).parent / "data/release-0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    cluster = Cluster(tmp_path / "cluster")
    yield cluster
    cluster("down", "--dir", cluster.dir, status=None)
    shutil.rmtree(cluster.dir)


def assert_scans_are_whole(cluster):
    assert sorted(scan["name"] for scan in cluster.json("ls")["scans"]) == sorted(VOLUMES)
    for name, volume in VOLUMES.items():
        assert exported(cluster, name) == volume.tobytes()
    volume = VOLUMES["replaced"]
    assert_slice(cluster, "replaced", volume, level=1, **oblique_plane(volume, 1))
    info = cluster.json("info", "replaced")
    assert (info["version"], info["spacing_mm"]) == (2, [0.5, 0.5, 2])
    assert cluster.json("settings")["lost_after_s"] == 45
    assert cluster.status()["under_replicated"] == 0
    assert ingest_array(cluster, "removed", volume)["version"] == 2


def test_it_opens_with_its_catalog_and_tokens(released):
    seeds = (released.dir / "client.json").read_text()
    released.up()
    assert_scans_are_whole(released)
    Program(released.dir / "ann.json")("info", "uint8")
    assert "revoked" in Program(released.dir / "bob.json")("ls", status=None).stderr
    if (released.dir / "client.json").read_text() == seeds:  # A taken port can cost the catalog a member.
        assert not any("rebuilt" in log.read_text() for log in released.dir.glob("*/node.log"))


def test_its_markers_rebuild_the_catalog_and_its_dead_versions_are_counted(released):
    for catalog in released.dir.glob("node-*/catalog"):
        shutil.rmtree(catalog)
    released.up()
    wait_until(lambda: released.status()["catalog"] == "ok")
    assert_scans_are_whole(released)
    assert released.json("rebuild")["unmarked_versions"] == 2
    released("settings", "--grace-s", 1, "--keep-deleted-s", 0)
    released("rebuild", "--discard-unmarked")
    wait_until(lambda: released.status()["garbage_versions"] == 0)
    assert released.json("rebuild")["unmarked_versions"] == 0
    for name, volume in VOLUMES.items():
        assert exported(released, name) == volume.tobytes()
    assert released.status()["under_replicated"] == 0

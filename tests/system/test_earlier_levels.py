"""A thick stack that release 0.4.1 stored, with levels that halve all three axes, keeps those levels.

The archive is a stopped cluster of two nodes. Its keys were made for it and guard nothing else.
"""

import tarfile
from pathlib import Path

import numpy_model
from conftest import Cluster
from scans import assert_slice, exported, oblique_plane

VOLUME = numpy_model.phantom(1, (300, 40, 9))


def assert_old_levels(cluster):
    reduced = VOLUME
    for level in 1, 2, 3:
        reduced = numpy_model.halved(reduced)
        assert exported(cluster, "stack", "--level", level) == reduced.tobytes()
        assert_slice(cluster, "stack", VOLUME, level=level, **oblique_plane(VOLUME, level))


def test_an_upgrade_and_a_restore_change_neither_its_levels_nor_its_digest(start_cluster, tmp_path):
    with tarfile.open(Path(__file__).parent / "data/release-0.4.1-stack.tar.xz") as archive:
        archive.extractall(tmp_path)
    old = Cluster(tmp_path / "cluster")
    try:
        old.up()
        assert_old_levels(old)
        digest = old.json("info", "stack")["digest"]
        old("backup", tmp_path / "backup")
    finally:
        old("down", "--dir", old.dir, status=None)

    new = start_cluster(nodes=2)
    new("restore", tmp_path / "backup")
    assert_old_levels(new)
    assert new.json("info", "stack")["digest"] == digest
    new("ingest", "phantom:1", "--name", "again", "--dims", "300,40,9", "--spacing", "1,1,5")
    assert new.json("info", "again")["halved_axes"] == ["xy"] * 3

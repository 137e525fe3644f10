"""Stopped clusters as earlier releases left them, and what each must still hold.

The archives' keys were made for them and guard nothing else. Never make one again with a later program: add
another beside it.
"""

import fcntl
import shutil
import tarfile
import time
from pathlib import Path

import numpy as np
from conftest import Cluster, Program
from scans import assert_maximum, assert_slice, exported, oblique_plane

# The tokens of 6b7107a and 683bf72 were made for 90 days. The others never expire.
EXPIRY_UNIX_S = {"6b7107a": 1807089897, "683bf72": 1807131807}


def blocks(seed, dims):
    """No two extents are alike, and each packs small."""
    z, y, x = np.indices(dims[::-1], sparse=True)
    return (seed + x // 16 + 61 * (y // 16) + 1009 * (z // 16)).astype("<u2")


def unpacked(release, folder):
    """The body of a fixture. Two copies of a cluster would take each other for clones, so tests take turns."""
    with open(Path(__file__).parent / f"data/release-{release}.tar.xz", "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        with tarfile.open(fileobj=file) as archive:
            archive.extractall(folder)
        cluster = Cluster(folder / "cluster")
        cluster.release = release
        yield cluster
        cluster("down", "--dir", cluster.dir, status=None)
        shutil.rmtree(cluster.dir)


def assert_holds(cluster, volumes):
    assert sorted(scan["name"] for scan in cluster.json("ls")["scans"]) == sorted(volumes)
    for name, volume in volumes.items():
        assert exported(cluster, name) == volume.tobytes()
    wide = volumes["wide"]
    for level in 0, 1:
        assert_slice(cluster, "wide", wide, level=level, interp="linear", **oblique_plane(wide, 1))
    assert_maximum(cluster, "wide", wide)
    info = cluster.json("info", "replaced")
    assert (info["version"], info["spacing_mm"]) == (2, [0.5, 0.5, 2])
    assert cluster.json("info", "labels")["labels"]


def assert_tokens_stand(cluster):
    """ann's token works until it expires, and bob's stays revoked."""
    ann, bob = Program(cluster.dir / "ann.json"), Program(cluster.dir / "bob.json")
    if time.time() < EXPIRY_UNIX_S.get(cluster.release, float("inf")):
        ann("info", "wide")
        assert "revoked" in bob("ls", status=None).stderr
    else:  # Only a token whose signature holds is said to have expired.
        assert all("has expired" in user("ls", status=None).stderr for user in (ann, bob))
    assert [token["name"] for token in cluster.json("token", "list")["tokens"] if token["revoked"]] == ["bob"]

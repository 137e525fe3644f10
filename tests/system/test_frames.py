"""A version holds time points and channels, and every way out gives the right frame."""

import itertools
import zlib

import numpy as np
import pytest
from conftest import wait_until

SHAPE = (3, 2, 70, 20, 300)  # t, c, z, y, x. It has three layers of extents and a coarser level.
FRAMES = list(itertools.product(*map(range, SHAPE[:2])))


@pytest.fixture(scope="module")
def voxels():
    return np.random.default_rng(56).integers(0, 4000, SHAPE, dtype=np.uint16)


@pytest.fixture(scope="module")
def source(voxels, tmp_path_factory):
    path = tmp_path_factory.mktemp("frames") / "frames.nrrd"
    header = (
        f"NRRD0005\ntype: uint16\ndimension: 5\nsizes: {' '.join(map(str, SHAPE[::-1]))}\n"
        "kinds: domain domain domain list time\nendian: little\nencoding: raw\n\n"
    )
    path.write_bytes(header.encode() + voxels.tobytes())
    return path


@pytest.fixture(scope="module")
def stored(cluster, source):
    return cluster.json("ingest", source, "--name", "frames")


def output(cluster, folder, *command):
    cluster.run(*command, "-o", folder / "out.raw")
    return (folder / "out.raw").read_bytes()


def test_one_version_holds_every_frame(cluster, stored, voxels, tmp_path):
    assert (stored["time_points"], stored["channels"]) == SHAPE[:2]
    assert stored["voxels_crc32"] == zlib.crc32(voxels)
    assert output(cluster, tmp_path, "export", "frames") == voxels.tobytes()
    plane = ("--origin", "0,0,40", "--u", "1,0,0", "--v", "0,1,0", "--size", "300x20")
    for t, c in FRAMES:
        frame = ("--time", t, "--channel", c)
        assert output(cluster, tmp_path, "slice", "frames", *plane, *frame) == voxels[t, c, 40].tobytes()
        assert output(cluster, tmp_path, "export", "frames", *frame) == voxels[t, c].tobytes()


def test_a_frame_is_cut_as_a_scan_of_its_own(cluster, stored, source, tmp_path):
    frame = ("--time", 2, "--channel", 1)
    assert cluster.json("ingest", source, "--name", "alone", *frame)["levels"] == stored["levels"] > 1
    for plane in (
        ("--normal", "1,2,3"),
        ("--normal", "1,2,3", "--level", 1),
        ("--slab", "max"),
        ("--path", "5,5,5,100,12,60,280,8,20", "--width", 16),
    ):
        alone = output(cluster, tmp_path, "slice", "alone", *plane)
        assert output(cluster, tmp_path, "slice", "frames", *plane, *frame) == alone


@pytest.mark.parametrize("command", ["slice", "export"])
def test_a_frame_that_is_not_there_is_refused(cluster, stored, command, tmp_path):
    for option, count, words in (("--time", 3, "no time point 3"), ("--channel", 2, "no channel 2")):
        done = cluster.run(command, stored["name"], option, count, "-o", tmp_path / "out.raw", status=2)
        assert words in done.stderr


@pytest.mark.parametrize("extension", ["nii", "nrrd", "zarr"])
def test_an_export_can_be_ingested_again(cluster, stored, extension, tmp_path):
    cluster.run("export", "frames", "-o", tmp_path / f"out.{extension}")
    again = cluster.json("ingest", tmp_path / f"out.{extension}", "--name", extension)
    for key in ("time_points", "channels", "voxels_hash"):
        assert again[key] == stored[key]


@pytest.mark.parametrize("shares", [4, 9])
def test_shares_may_meet_inside_a_frame(cluster, stored, source, shares, tmp_path):
    name = f"shares-{shares}"
    for share in reversed(range(shares)):
        last = cluster.json("ingest", source, "--name", name, "--share", f"{share}/{shares}")
    assert (last["digest"], last["window"]) == (stored["digest"], stored["window"])
    coarse = output(cluster, tmp_path, "export", "frames", "--level", 1)
    assert output(cluster, tmp_path, "export", name, "--level", 1) == coarse


def test_repair_and_backups_keep_every_frame(start_cluster, source, voxels, tmp_path):
    cluster = start_cluster()
    digest = cluster.json("ingest", source, "--name", "frames")["digest"]
    cluster.run("backup", tmp_path / "backup")
    cluster.run("rm", "frames")
    cluster.run("restore", tmp_path / "backup")
    assert cluster.json("info", "frames")["digest"] == digest

    cluster.run("drain", 3)
    wait_until(lambda: cluster.run("status", "--check", status=None).returncode == 0, timeout=60)
    cluster.kill(3, 0)
    assert output(cluster, tmp_path, "export", "frames") == voxels.tobytes()

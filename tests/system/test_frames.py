"""A version holds time points and channels, and every way out gives the right frame."""

import gzip
import itertools
import json
import zlib

import dicoms
import numpy as np
import protocol
import pytest
from conftest import wait_until
from test_python import mt
from web import Gateway

SHAPE = (3, 2, 70, 20, 300)  # t, c, z, y, x. It has three layers of extents and a coarser level.
FRAMES = list(itertools.product(*map(range, SHAPE[:2])))
DESCRIBED = {
    "axes": "tczyx",
    "times": [0, 2, 5],
    "channel_names": ["DAPI", "GFP"],
    "channel_colours": ["#0000ff", "#00ff00"],
}


@pytest.fixture(scope="module")
def voxels():
    voxels = np.random.default_rng(56).integers(0, 4000, SHAPE, dtype=np.uint16)
    voxels[:, 1] += 20000
    return voxels


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(gateway=True)


@pytest.fixture(scope="module")
def owner(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


@pytest.fixture(scope="module")
def stored(cluster, owner, voxels):
    owner.ingest("frames", voxels, **DESCRIBED)
    return cluster.json("info", "frames")


@pytest.fixture(params=["nodes", "gateway"])
def client(request, cluster, stored):
    gateway = Gateway.of(cluster)
    direct = request.param == "nodes"
    with mt.connect(cluster.dir) if direct else mt.connect(gateway.url, token=gateway.token) as client:
        yield client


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


def test_a_frame_is_cut_as_a_scan_of_its_own(cluster, owner, stored, voxels, tmp_path):
    frame = ("--time", 2, "--channel", 1)
    assert owner.ingest("alone", voxels[2, 1]).info.levels == stored["levels"] > 1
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


def test_each_channel_has_its_name_and_its_own_window(client):
    info = client.open("frames").info
    assert (info.times, info.time_step, info.time_unit) == ((0, 2, 5), None, "s")
    assert [(each.name, each.colour) for each in info.channel_info] == [
        ("DAPI", "#0000ff"),
        ("GFP", "#00ff00"),
    ]
    assert [each.window[0] for each in info.channel_info] == pytest.approx([2000, 22000], abs=20)
    assert info.window == info.channel_info[0].window


def test_python_indexes_time_and_channel_first(client, voxels):
    scan = client.open("frames")
    assert (scan.axes, scan.shape, scan.chunks[:2]) == ("tczyx", SHAPE, (1, 1))
    for key in np.s_[...], np.s_[2], np.s_[::-2, 1, 30:40:3, :, 7], np.s_[1, 0, 5, 6, 7], np.s_[3:]:
        assert np.array_equal(scan[key], voxels[key])
    plane = {"origin": (0, 0, 40), "u": (1, 0, 0), "v": (0, 1, 0), "size": (300, 20)}
    assert np.array_equal(scan.slice(**plane, time=1, channel=1), voxels[1, 1, 40])


def test_an_export_holds_all_frames_but_for_those_not_picked(client, voxels, tmp_path):
    for pick, wanted in ({}, voxels), ({"time": 1}, voxels[1:2]), ({"channel": 1}, voxels[:, 1:]):
        client.export("frames", tmp_path / "out.raw", **pick)
        assert (tmp_path / "out.raw").read_bytes() == wanted.tobytes()
        for name, unpack in ("out.nii", bytes), ("out.nii.gz", gzip.decompress):
            client.export("frames", tmp_path / name, **pick)
            assert unpack((tmp_path / name).read_bytes()).endswith(wanted.swapaxes(0, 1).tobytes())


def test_statistics_are_of_one_frame(client, owner, voxels):
    ids = np.zeros((3, *SHAPE[2:]), np.uint8)
    for t in range(3):
        ids[t, :, :, : 100 + t] = 1
    owner.ingest("still", ids[0], labels=True, replace=True)
    owner.ingest("moving", ids, axes="tzyx", labels=True, replace=True)
    assert client.stats("frames", time=2, channel=1)["mean"] == pytest.approx(voxels[2, 1].mean(), rel=1e-12)
    for labels, mask in ("still", ids[0]), ("moving", ids[2]):
        found = client.stats("frames", labels=labels, time=2, channel=1)["labels"][1]
        assert found["mean"] == pytest.approx(voxels[2, 1][mask == 1].mean(), rel=1e-12)
    with pytest.raises(mt.InvalidError, match="one time point or as many"):
        client.stats("still", labels="moving")


def test_a_box_over_http_must_name_its_frame(cluster, stored):
    """The Python of release 0.7 names none, and would take the first for the whole scan."""
    assert Gateway.of(cluster).get("/v1/scans/frames/voxels?version=1&size=1,1,1&time=0").status == 400


def test_a_scan_is_copied_with_its_frames(owner, stored):
    original = owner.open("frames")
    copy = owner.ingest("copy", original).info
    assert (copy.digest, copy.times, copy.channel_info) == (
        stored["digest"],
        (0, 2, 5),
        original.info.channel_info,
    )


@pytest.mark.parametrize(
    ("shape", "options", "words"),
    [
        ((8193, 2), {}, "16384"),
        ((1, 257), {}, "256 channels"),
        ((0, 2), {}, "0 time points"),
        ((3, 2), {"times": [1, 2]}, "one time for each"),
        ((3, 2), {"channel_names": ["a"]}, "one for each of 2"),
        ((3, 2), {"channel_names": ["a", "b" * 65]}, "64 bytes"),
        ((3, 2), {"channel_colours": ["red", "blue"]}, "like #00ff00"),
    ],
)
def test_what_is_past_the_limits_is_refused(owner, shape, options, words):
    with pytest.raises(mt.InvalidError, match=words):
        owner.ingest("refused", np.zeros((*shape, 1, 1, 1), np.uint8), axes="tczyx", **options)


@pytest.mark.parametrize("extension", ["nii", "nii.gz", "nrrd", "zarr"])
def test_an_export_can_be_ingested_again_in_shares(cluster, stored, extension, tmp_path):
    cluster.run("export", "frames", "-o", tmp_path / f"out.{extension}")
    for share in range(4):
        again = cluster.json(
            "ingest", tmp_path / f"out.{extension}", "--name", extension, "--share", f"{share}/4"
        )
    for key in ("time_points", "channels", "voxels_hash", "times", "channel_info"):
        assert again[key] == stored[key]


@pytest.mark.filterwarnings("ignore:.*no checksum")
@pytest.mark.parametrize("extension", ["nii", "zarr"])
def test_an_export_keeps_its_unit(owner, voxels, extension, tmp_path):
    owner.ingest("dosed", voxels[..., :9], axes="tczyx", unit="Gy", replace=True)
    for pick in {}, {"time": 1}:
        owner.export("dosed", tmp_path / f"out.{extension}", **pick)
        for options in {}, {"channel": 1}:
            again = owner.ingest(
                "again", tmp_path / f"out.{extension}", replace=True, metadata="drop", **options
            )
            assert again.info.unit == "Gy"


def test_a_gated_series_is_imported_as_one_scan_and_grows(cluster, owner, tmp_path):
    voxels = dicoms.volume_of(56, (3, 8, 24, 32))
    for phases, version in (2, 1), (3, 2):
        dicoms.write_phases(tmp_path, 56, voxels[:phases])
        (imported,) = cluster.json("import", tmp_path)["imported"]
        scan = owner.open(imported["name"])
        assert (scan.version, scan.info.times) == (version, (0, 0.1, 0.2)[:phases])
        assert np.array_equal(scan, voxels[:phases])
    assert len(cluster.json("import", tmp_path)["skipped"]) == 1
    dicoms.write_phases(tmp_path, 56, voxels)  # Now only the checksum shows that they are the same.
    assert len(cluster.json("import", tmp_path)["skipped"]) == 1


@pytest.mark.parametrize("moved", [False, True])
def test_an_import_of_the_first_frame_does_not_stand_for_all(cluster, owner, tmp_path, moved):
    voxels = dicoms.volume_of(57 + moved, (3, 8, 24, 32))
    owner.ingest("film", voxels, axes="tzyx", replace=True)
    (folder := tmp_path / "in").mkdir()
    owner.export("film", folder / "film.nii")
    (first,) = cluster.json("import", folder, "--time", 0)["imported"]
    folder = folder.rename(tmp_path / "moved") if moved else folder
    (whole,) = cluster.json("import", folder)["imported"]
    assert np.array_equal(owner.open(whole["name"]), voxels)
    assert whole["name"] == first["name"]
    assert len(cluster.json("import", folder, "--time", 0)["skipped"]) == 1


@pytest.mark.parametrize("shares", [4, 9])
def test_shares_may_meet_inside_a_frame(cluster, owner, stored, voxels, shares, tmp_path):
    name = f"shares-{shares}"
    for share in reversed(range(shares)):
        owner.ingest(name, voxels, share=(share, shares), fingerprint="56", **DESCRIBED)
    last = cluster.json("info", name)
    assert (last["digest"], last["channel_info"]) == (stored["digest"], stored["channel_info"])
    coarse = output(cluster, tmp_path, "export", "frames", "--level", 1)
    assert output(cluster, tmp_path, "export", name, "--level", 1) == coarse


def test_repair_and_backups_keep_every_frame(start_cluster, cluster, stored, voxels, tmp_path):
    cluster.run("backup", tmp_path / "backup")
    cluster = start_cluster()
    cluster.run("restore", tmp_path / "backup")
    restored = cluster.json("info", "frames")
    assert all(restored[key] == stored[key] for key in ("digest", "times", "channel_info"))

    cluster.run("drain", 3)
    wait_until(lambda: cluster.run("status", "--check", status=None).returncode == 0, timeout=60)
    cluster.kill(3, 0)
    assert output(cluster, tmp_path, "export", "frames") == voxels.tobytes()


def test_a_backup_with_frames_keeps_release_07_out(start_cluster, tmp_path):
    """That release opens only format 1. Its `--verify` would empty a record that has frames."""
    cluster, label = start_cluster(nodes=2, disks=1), tmp_path / "microtome-backup.json"
    with mt.connect(cluster.dir) as client:
        client.ingest("still", np.ones((4, 4, 4), "u1"))
        cluster.run("backup", tmp_path)
        assert json.loads(label.read_text()) == {"format": 1}
        locked = label.stat().st_ino
        client.ingest("film", np.ones((2, 4, 4, 4), "u1"), axes="tzyx")
    cluster.run("backup", tmp_path)
    assert (json.loads(label.read_text()), label.stat().st_ino) == ({"format": 2}, locked)
    cluster.run("backup", tmp_path, "--verify")
    label.write_text('{"format": 3}')
    assert "has format 3" in cluster.run("backup", tmp_path, status=2).stderr


@pytest.mark.xfail(
    reason="only `not_found` makes 0.7 drop an open version", raises=AssertionError, strict=True
)
def test_release_07_is_not_told_that_a_later_version_with_frames_is_gone(cluster, owner):
    """Its backup takes that answer for a removal."""
    for _ in range(2):
        owner.ingest("twice", np.ones((2, 4, 4, 4), "u1"), axes="tzyx", replace=True)
    with pytest.raises(AssertionError, match="need a client") as refusal:
        protocol.call(cluster, 0, "scan.open", {"name": "twice"})
    assert "not_found" not in str(refusal.value)

"""Statistics agree with NumPy, through every interface and whichever nodes answer."""

import contextlib
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import wait_until
from test_python import mt
from web import Gateway

SHAPE = (63, 70, 100)  # z, y, x. The last extent on z owns all 32 of its planes.
AFFINE = np.diag([0.5, -2.0, 3.0, 1.0])


def values(dtype):
    random = np.random.default_rng(5)
    if dtype == "float32":
        return (random.normal(size=SHAPE) * 10.0 ** random.integers(-44, 30, SHAPE)).astype(dtype)
    return random.integers(np.iinfo(dtype).min, np.iinfo(dtype).max, SHAPE, dtype, endpoint=True)


def atlas():
    labels = np.zeros(SHAPE, "uint32")
    labels[:, :, 50:] = 4_000_000_000
    labels[5:20, 3:9, 20:70] = 7
    labels[:4, :4, :4] = np.arange(64).reshape(4, 4, 4) % 5
    labels[-1, -1, -1] = 9
    return labels


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, gateway=True)


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        client.ingest("atlas", atlas(), labels=True, affine=AFFINE)
        client.ingest("ct", values("int16"), affine=AFFINE)
        yield client


def assert_region(got, real, mask, bounds):
    chosen, places = real[mask], np.argwhere(mask)[:, ::-1]
    assert (got["voxels"], got["volume_mm3"]) == (chosen.size, 3 * chosen.size)
    assert (got["min"], got["max"]) == (chosen.min(), chosen.max())
    assert [got["mean"], got["deviation"]] == pytest.approx([chosen.mean(), chosen.std()], rel=1e-10)
    assert got["histogram"] == np.histogram(chosen, 7, bounds)[0].tolist()
    assert got["start"] == places.min(0).tolist()
    assert got["size"] == (np.ptp(places, axis=0) + 1).tolist()
    assert got["centre"] == pytest.approx(places.mean(0), rel=1e-12)


@pytest.mark.parametrize("dtype", ["uint8", "int16", "uint16", "uint32", "float32"])
def test_each_label_of_a_scan_or_a_box_is_as_numpy_finds_it(client, dtype):
    client.ingest(dtype, values(dtype), affine=AFFINE, slope=-2, intercept=10)
    real, labels = values(dtype).astype(float) * -2 + 10, atlas()
    for box, key in [({}, ...), ({"start": (2, 1, 3), "size": (93, 62, 30)}, np.s_[3:33, 1:63, 2:95])]:
        inside = np.zeros(SHAPE, bool)
        inside[key] = True
        got = client.stats(dtype, labels="atlas", bins=7, **box)
        assert got["range"] == [real[key].min(), real[key].max()]
        assert_region(got, real, inside, got["range"])
        assert list(got["labels"]) == np.unique(labels[key]).tolist()
        for label, region in got["labels"].items():
            assert_region(region, real, inside & (labels == label), got["range"])
        # Without labels the sums are grouped differently, and must still give the same bits.
        assert client.stats(dtype, bins=7, **box).items() <= got.items()


def test_sums_neither_round_nor_overflow(client):
    for dtype, value in [("uint8", 255), ("int16", -32768), ("uint16", 65535), ("uint32", 2**32 - 1)]:
        client.ingest(f"full {dtype}", np.full((32, 32, 32), value, dtype))
        got = client.stats(f"full {dtype}", bins=2)
        assert (got["mean"], got["deviation"], got["histogram"]) == (value, 0, [32**3, 0])
    client.ingest("odd", np.float32([[[3e38, 1, np.nan, -3e38, np.inf, 0]]]))
    got = client.stats("odd")
    assert (got["voxels"], got["not_finite"], got["mean"], got["volume_mm3"]) == (6, 2, 0.25, None)
    assert client.stats("odd", start=(2, 0, 0), size=(1, 1, 1))["mean"] is None


def test_many_blocks_and_a_level_are_each_counted_once(client):
    volume = np.random.default_rng(1).integers(0, 200, (3, 700, 600), "uint8")
    client.ingest("wide", volume, labels=True)
    for level in (0, 1):
        voxels, progress = client.open("wide").levels[level][...], []
        got = client.stats("wide", labels="wide", level=level, progress=lambda *p, to=progress: to.append(p))
        counts = {label: region["voxels"] for label, region in got["labels"].items()}
        assert counts == dict(zip(*np.unique(voxels, return_counts=True), strict=True))
        assert progress[-1] == (voxels.nbytes, voxels.nbytes)


def test_the_command_and_a_gateway_give_the_same(cluster, client):
    options = {"labels": "atlas", "start": (1, 2, 3), "size": (90, 60, 50), "bins": 4, "range": (-9, 9000)}
    expected, gateway = client.stats("ct", **options), Gateway.of(cluster)
    assert (expected["version"], expected["labels_version"]) == (1, 1)
    with mt.connect(gateway.url, token=gateway.token) as remote:
        assert remote.stats("ct", **options) == expected
    words = ["--labels=atlas", "--start=1,2,3", "--size=90,60,50", "--bins=4", "--range=-9,9000"]
    assert cluster.json("stats", "ct", *words) == json.loads(json.dumps(expected))
    assert "4000000000" in cluster("stats", "ct", *words).stdout


def test_a_token_must_cover_both_scans(cluster, client):
    token = cluster.json("token", "create", "narrow", "--prefix", "ct")["token"]
    gateway = Gateway.of(cluster)
    assert gateway.get("/v1/scans/ct/stats", token).status == 200
    assert gateway.get("/v1/scans/ct/stats?labels=atlas", token).status in (403, 404)
    assert gateway.get("/v1/scans/atlas/stats?labels=ct", token).status in (403, 404)


def test_mistakes_are_named(client):
    client.ingest("moved", atlas(), affine=np.eye(4))
    client.ingest("short", atlas()[1:])
    client.ingest("colours", np.zeros((2, 2, 2, 3), "uint8"))
    for options, words in [
        ({"labels": "moved"}, "same grid"),
        ({"labels": "short"}, "same grid"),
        ({"labels": "colours"}, "whole numbers"),
        ({"labels": "ct", "memory_mb": 1}, "memory for only"),
        ({"size": (101, 1, 1)}, "outside"),
        ({"level": 9}, "levels"),
        ({"bins": 5000}, "4096"),
        ({"bins": 2, "range": (1, 1)}, "rising"),
        ({"range": (0, 1)}, "bins"),
    ]:
        with pytest.raises(mt.InvalidError, match=words):
            client.stats("ct", **options)
    with pytest.raises(mt.InvalidError, match="colours"):
        client.stats("colours")
    with pytest.raises(mt.ConflictError):
        client.stats("ct", version=2)
    with pytest.raises(mt.NotFoundError):
        client.stats("ct", labels="none")


def test_a_dead_node_changes_nothing_and_two_give_no_answer(start_cluster):
    cluster = start_cluster(nodes=3)
    with mt.connect(cluster.dir) as client:
        client.ingest("atlas", atlas())
        client.ingest("pet", values("float32"))
        expected = client.stats("pet", labels="atlas")
        cluster.kill(2)
        answers = []

        def answered():  # The catalog may be electing a leader.
            with contextlib.suppress(mt.UnavailableError):
                answers.append(client.stats("pet", labels="atlas"))
            return answers

        wait_until(answered)
        assert answers == [expected]
        cluster.kill(1)
        with pytest.raises(mt.UnavailableError):
            client.stats("pet", labels="atlas")


def test_a_scan_tells_array_libraries_its_bytes_and_chunks(client):
    scan = client.open("ct")
    assert (scan.nbytes, scan.chunks) == (values("int16").nbytes, (31, 31, 31))


def test_averaged_labels_are_not_measured(client):
    mask = np.zeros((70, 70, 70), "uint8")
    mask[:35] = 8
    client.ingest("averaged", mask)
    assert list(client.stats("averaged", labels="averaged")["labels"]) == [0, 8]
    with pytest.raises(mt.InvalidError, match="--labels"):
        client.stats("averaged", labels="averaged", level=1)


@pytest.mark.parametrize("shape", [(1, 1024, 1024), (3, 256, 256), (131, 77, 255)])
def test_every_level_has_the_volume_of_the_scan(client, shape):
    scan = client.ingest(f"solid {shape}", np.ones(shape, "uint8"), spacing=(1, 1, 2), labels=True)
    assert len(scan.levels) > 1
    for level in range(len(scan.levels)):
        got = client.stats(scan.name, labels=scan.name, level=level)
        assert got["volume_mm3"] == got["labels"][1]["volume_mm3"] == 2 * scan.size


def test_too_many_labels_are_refused_before_they_take_memory(cluster, client):
    client.ingest("ids", np.arange(32**3, dtype="uint16").reshape(32, 32, 32))
    peak = "import resource as r, subprocess as s, sys; s.run(sys.argv[1:]); print(r.getrusage(-1).ru_maxrss)"
    words = ["stats", "ids", "--labels=ids", "--bins=4096", "--memory-mb=100"]
    done = subprocess.run(
        [sys.executable, "-c", peak, cluster.binary, *words], env=cluster.env, capture_output=True, check=True
    )
    assert b"memory for only" in done.stderr
    assert int(done.stdout) < 300_000  # kB. A histogram for every label takes a million.


def test_a_tile_at_the_origin_and_the_labels_of_another_get_a_warning(client, tmp_path):
    mask = np.ones((8, 8, 8), "u1")
    client.ingest("mosaic", mask, spacing=(1, 1, 1))
    for name, x in ("first", 0), ("second", 4):
        client.export("mosaic", tmp_path / f"{name}.zarr", start=(x, 0, 0), size=(4, 8, 8))
        client.ingest(name, tmp_path / f"{name}.zarr")
    for image, labels in ("first", "second"), ("second", "first"):
        with pytest.warns(mt.DoubtWarning, match="origin"):
            client.stats(image, labels=labels)
    client.ingest("traced", mask[:, :, 4:], spacing=(1, 1, 1))
    for image, labels in ("first", "first"), ("second", "second"), ("second", "traced"):
        assert "doubt" not in client.stats(image, labels=labels)


def test_the_sums_of_floats_count_towards_the_memory_of_their_labels(client):
    """Each label has every exponent, so its exact sums take six times a label's 4 KiB."""
    shape = (32, 128, 256)
    client.ingest("spread", np.broadcast_to(np.exp2(np.arange(-128.0, 128)).astype("f4"), shape))
    client.ingest("level", np.ones(shape, "f4"))
    client.ingest("rows", np.broadcast_to(np.arange(4096, dtype="u2").reshape(32, 128, 1), shape))
    assert len(client.stats("level", labels="rows", memory_mb=32)["labels"]) == 4096
    with pytest.raises(mt.InvalidError, match="memory for only"):
        client.stats("spread", labels="rows", memory_mb=32)
    assert len(client.stats("spread", labels="rows")["labels"]) == 4096


@pytest.mark.timed
@pytest.mark.parametrize("remote", [False, True])
def test_an_outage_is_reported_in_time(start_cluster, remote):
    cluster = start_cluster("--disk-mb-per-s", 1, nodes=3, disks=1, cache_mb=1, gateway=True)
    cluster("ingest", "phantom:1", "--name", "slow", "--dims", "200,200,100")
    gateway = Gateway.of(cluster)
    client = mt.connect(gateway.url, token=gateway.token) if remote else mt.connect(cluster.dir)
    with client, ThreadPoolExecutor() as pool:
        client.stats("slow", size=(1, 1, 1))
        outcome = pool.submit(client.stats, "slow", labels="slow", bins=2)
        time.sleep(0.5)
        cluster.pause(0, 1, 2)
        try:
            assert isinstance(outcome.exception(2), mt.UnavailableError)
        finally:
            cluster.resume(0, 1, 2)


def test_scaled_labels_have_their_real_numbers(client):
    stored = np.int16([[[-32768, 0, 0, 32767]]])
    client.ingest("scaled", stored, slope=2 / 65535, intercept=65536 / 65535)
    labels = client.stats("scaled", labels="scaled")["labels"]
    assert {label: region["voxels"] for label, region in labels.items()} == {0: 1, 1: 2, 2: 1}
    for slope in 0.5, 1e-9:
        client.ingest(f"scaled by {slope}", stored, slope=slope)
        with pytest.raises(mt.InvalidError, match="whole numbers"):
            client.stats("scaled", labels=f"scaled by {slope}")

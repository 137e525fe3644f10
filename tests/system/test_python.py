"""The Python package, as the build leaves it, against a running cluster."""

import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import numpy_model
import pytest
from conftest import BINARY
from scans import oblique_plane

PACKAGE = BINARY.parents[1] / "python"
sys.path.append(str(PACKAGE))  # Last, so that an installed wheel is tested if there is one.
mt = pytest.importorskip("microtome", reason="this build has no Python package")

DIMS = (150, 131, 97)
AFFINE = [[-0.5, 0, 0, 10], [0, 0.5, 0, -20], [0, 0, 2, 30], [0, 0, 0, 1]]


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


@pytest.fixture(scope="module")
def volume():
    return numpy_model.noise("int16", 1, DIMS)


@pytest.fixture(scope="module")
def scan(client, volume):
    return client.ingest("noise", volume, affine=AFFINE, slope=2, intercept=-1024)


class Lazy:
    """Sliced like an array, as dask's and zarr's arrays are."""

    def __init__(self, shape, read):
        self.shape, self.dtype, self._read = shape, np.dtype("u1"), read

    def __getitem__(self, key):
        return self._read(key)


def test_a_scan_describes_itself(client, scan):
    assert (scan.shape, scan.dtype, scan.ndim, len(scan), scan.version) == (DIMS[::-1], np.int16, 3, 97, 1)
    assert (scan.info.spacing, scan.info.slope, scan.info.intercept) == ((0.5, 0.5, 2), 2, -1024)
    assert np.array_equal(scan.info.affine, AFFINE)
    assert client.list(prefix="noi") == [scan.info] == [client.open("noise").info]


@pytest.mark.parametrize("voxel_type", numpy_model.DTYPES)
def test_each_type(client, voxel_type):
    volume = numpy_model.noise(voxel_type, 2, (70, 40, 33))
    scan = client.ingest(voxel_type, volume)
    plane = oblique_plane(volume, 1)
    assert (scan.info.type, scan.slice(**plane).dtype) == (voxel_type, volume.dtype)
    assert np.array_equal(scan.slice(**plane), numpy_model.cut(volume, **plane))
    assert np.array_equal(scan, volume)
    assert np.array_equal(scan[3, ..., ::-2], volume[3, ..., ::-2])


def test_arrays_of_any_layout(client, volume):
    mask = volume > 0
    for array in volume.T, volume[::-1, ::2], volume.astype(">i2"), mask, Lazy(mask.shape, mask.__getitem__):
        assert np.array_equal(client.ingest("layout", array, replace=True, metadata="drop"), array[:])


def test_ingest_from_a_path_and_export(client, scan, volume, tmp_path):
    progress = []
    client.export("noise", tmp_path / "a.nii.gz")
    again = client.ingest("again", tmp_path / "a.nii.gz", progress=lambda *numbers: progress.append(numbers))
    assert (again.info.crc32, again.info.affine) == (scan.info.crc32, scan.info.affine)
    assert progress[-1] == (volume.nbytes, volume.nbytes)
    volume.tofile(tmp_path / "a.raw")
    assert client.ingest("raw", tmp_path / "a.raw", dims=DIMS, type="int16").info.crc32 == scan.info.crc32


def test_millimetres_slabs_and_levels(scan, volume):
    in_mm = scan.slice(origin=(10, -20, 40), u=(-0.5, 0, 0), v=(0, 0.5, 0), size=DIMS[:2], mm=True)
    assert np.array_equal(in_mm, volume[5])
    assert np.array_equal(
        scan.slice(view="axial", position=40, slab="min", thickness=6), volume[4:7, :, ::-1].min(0)
    )
    slab = {**oblique_plane(volume, 2), "slab": "mean", "samples": 5, "w": (1, 2, 3), "level": 1}
    assert np.array_equal(scan.slice(**slab), numpy_model.cut(volume, **slab))
    assert scan.slice(origin=(0, 0, 0), u=(16, 0, 0), v=(0, 0, 4), size=(9, 9), level="auto").level == 2
    assert np.array_equal(scan.levels[2][1:], numpy_model.halved(numpy_model.halved(volume))[1:])
    assert type(in_mm.max()) is np.int16


def test_indexing_is_numpys(scan, volume):
    random = np.random.default_rng(1)

    def item(side):
        start, stop = (random.choice([None, random.integers(-side - 9, side + 9)]) for _ in range(2))
        return random.choice(
            [slice(start, stop, random.choice([1, 1, 2, -1, -7, 64])), random.integers(-side, side)]
        )

    keys = [tuple(map(item, volume.shape[: random.integers(1, 4)])) for _ in range(100)]
    for key in [*keys, ..., (), (None, 1, ..., None, 2), (1, 2, 3)]:
        assert type(scan[key]) is type(volume[key])
        assert np.array_equal(scan[key], volume[key]), key
    for key in 97, -98, (0, 0, 0, 0), (..., ...), [1, 2], 1.5, True:
        with pytest.raises(IndexError):
            scan[key]


def test_threads_and_pickles(scan, volume):
    with ThreadPoolExecutor(8) as pool:
        assert np.array_equal(list(pool.map(scan.__getitem__, range(len(scan)))), volume)
    assert np.array_equal(pickle.loads(pickle.dumps(scan))[40], volume[40])


def axial(z):
    return mt.Plane(origin=(0, 0, z), u=(1, 0, 0), v=(0, 1, 0), size=DIMS[:2])


def test_the_iterator_keeps_order_and_its_arrays_outlive_the_client(cluster, scan, volume):
    with mt.connect(cluster.dir) as client:
        images = list(client.open("noise").slices(map(axial, range(97)), ahead=8))
    assert np.array_equal(images, volume)


def test_a_malformed_plane_fails_in_its_turn(scan, volume):
    images = scan.slices([axial(0), axial(1), axial(2) | {"size": (0, 5)}, axial(3)])
    assert np.array_equal([next(images), next(images)], volume[:2])
    with pytest.raises(mt.InvalidError):
        next(images)


def test_a_generator_of_planes_fails_in_its_turn(scan, volume):
    images = scan.slices(axial(1 // (2 - z)) for z in range(3))
    assert np.array_equal([next(images), next(images)], volume[:2])
    with pytest.raises(ZeroDivisionError):
        next(images)


def test_an_array_takes_the_geometry_of_a_scan_that_has_none(client):
    voxels = np.ones((8, 8, 8), "u1")
    plain = client.ingest("unplaced", voxels, replace=True).info
    mask = client.ingest("unplaced", voxels, replace=True, affine=plain.affine, spacing=plain.spacing)
    assert (mask.info.affine, mask.info.spacing) == (None, None)


def test_versions_never_go_back_or_mix(client, volume):
    first = client.ingest("moving", volume)
    images = first.slices(map(axial, range(9)), ahead=8)
    assert next(images).version == 1
    client.ingest("moving", ~volume, replace=True)  # Seven slices of version 1 are cut and waiting.
    for z, image in enumerate(images, 1):
        assert image.version == 2
        assert np.array_equal(image, ~volume[z])
    with pytest.raises(mt.ConflictError):
        first[0]


def test_errors_have_classes(client, scan, volume, start_cluster):
    cases = [
        (mt.NotFoundError, lambda: client.open("absent")),
        (mt.NotFoundError, lambda: client.remove("absent")),
        (mt.ConflictError, lambda: client.ingest("noise", volume)),
        (mt.InvalidError, lambda: client.ingest("a/b", volume)),
        (mt.InvalidError, lambda: client.ingest("new", volume.astype(float))),
        (mt.InvalidError, lambda: client.ingest("new", volume[:0])),
        (mt.InvalidError, lambda: client.ingest("new", volume, slope=np.nan)),
        (mt.InvalidError, lambda: client.ingest("new", "absent.nii")),
        (mt.InvalidError, lambda: scan.slice(**{**axial(0), "v": (2, 0, 0)})),
        (mt.InvalidError, lambda: scan.slice(**{**axial(0), "size": (-1, 4)})),
        (mt.InvalidError, lambda: scan.slice(colour="red")),
        (ZeroDivisionError, lambda: client.ingest("new", Lazy((9, 9, 9), lambda _: 1 / 0))),
    ]
    for expected, call in cases:
        with pytest.raises(expected):
            call()
    assert client.list(prefix="new") == []
    stopped = start_cluster(nodes=3)
    stopped.down()
    with pytest.raises(mt.UnavailableError):
        mt.connect(stopped.dir).list()


def test_ctrl_c_ends_an_ingest_that_has_released_the_gil(client):
    started = threading.Event()

    def interrupt():
        started.wait()
        time.sleep(0.2)
        os.kill(os.getpid(), signal.SIGINT)

    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=interrupt, daemon=True).start()
    with pytest.raises(KeyboardInterrupt):
        client.ingest("endless", "phantom:1", dims=(64, 64, 1_000_000), progress=lambda *_: started.set())
    signal.signal(signal.SIGINT, previous)
    assert client.list(prefix="endless") == []


def test_the_example_runs(cluster):
    example = Path(__file__).parents[2] / "examples/python/sphere.py"
    environment = {**cluster.env, "PYTHONPATH": str(Path(mt.__file__).parents[1])}
    output = subprocess.run(
        [sys.executable, example], env=environment, check=True, capture_output=True
    ).stdout
    assert b"(200, 200)" in output

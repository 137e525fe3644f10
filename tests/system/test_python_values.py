"""The Python package keeps every value, and the scaling and geometry that go with it."""

import mmap
import os
import subprocess
import sys
import threading
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from test_python import AFFINE, mt

BIG_ID = 614_454_277  # More digits than a float32 holds.


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


@pytest.fixture(scope="module")
def ramp(client):
    voxels = np.random.default_rng(1).integers(0, 4000, (130, 70, 150), "u2")
    return client.ingest("ramp", voxels, affine=AFFINE, slope=2, intercept=-1024, unit="HU", window=(40, 400))


class Lazy:
    def __init__(self, declared, values):
        self.shape, self.dtype, self._values = (4, 5, 6), np.dtype(declared), values

    def __getitem__(self, key):
        return self._values[key] if self._values.ndim == 3 else self._values


def test_a_slice_brings_its_own_versions_scaling_and_geometry(client):
    scan = client.ingest("ct", np.full((9, 9, 9), 1100, "u2"), affine=np.eye(4), intercept=-1024)
    plane = mt.Plane(centre=(4, 4, 4), normal=(0, 0, 1), mm=True, size=(1, 1), pixel=1)
    first = scan.slice(**plane)
    wider = np.eye(4)
    wider[0, 3] = -50
    client.ingest("ct", np.full((9, 9, 59), 76, "i2"), affine=wider, intercept=0, replace=True)
    assert scan.info.version == 1, "it must describe the pixels that this scan has returned"
    second = scan.slice(**plane)
    assert [image.info.version for image in (first, second)] == [1, 2]
    assert scan.info == second.info
    for image in first, second:
        assert image[0, 0] * image.info.slope + image.info.intercept == 76
        assert np.array(image.info.affine) @ [*image.origin, 1] == pytest.approx([4, 4, 4, 1])
        assert np.array(image.affine) @ [0, 0, 0, 1] == pytest.approx([4, 4, 4, 1])


def test_a_level_is_a_scan_with_its_own_voxels_and_geometry(ramp):
    level = ramp.levels[2]
    assert (level.info.level, level.info.dims[::-1], level.info.spacing) == (2, level.shape, (2, 2, 8))
    first_voxel = np.array(AFFINE) @ [1.5, 1.5, 1.5, 1]
    assert np.array(level.info.affine)[:, 3] == pytest.approx(first_voxel)
    plane = mt.Plane(origin=(0, 0, 7), u=(1, 0, 0), v=(0, 1, 0), size=level.info.dims[:2])
    image = level.slice(**plane)
    assert (image.level, image.info, image.origin) == (2, level.info, [0, 0, 7])
    assert np.array_equal(image[:-1, :-1], level[7, :-1, :-1])  # The last voxels' centres lie outside.
    assert np.array(image.affine)[:, 3] == pytest.approx(np.array(level.info.affine) @ [0, 0, 7, 1])
    for thickness in {"thickness": 24}, {"thickness_voxels": 3}:
        slab = level.slice(**plane, slab="max", **thickness)
        assert np.array_equal(slab[:-1, :-1], level[6:9, :-1, :-1].max(0))
    assert level.slice(view="axial").shape == level.shape[1:]
    with pytest.raises(mt.InvalidError, match="level 2"):
        level.slice(level=0)


@pytest.mark.parametrize("level", [0, 1])
def test_a_copy_keeps_all_that_is_known(client, ramp, level):
    source = ramp.levels[level]
    copy = client.ingest("copy", source, replace=True)
    assert np.array_equal(copy, source)
    for field in "dims", "type", "slope", "intercept", "unit", "affine", "spacing", "window", "labels":
        assert getattr(copy.info, field) == getattr(source.info, field), field
    changed = client.ingest("copy", source, replace=True, metadata="drop", spacing=(1, 2, 3)).info
    assert (changed.affine, changed.spacing, changed.intercept) == (None, (1, 2, 3), -1024)


def test_doubts_are_warnings(client, tmp_path):
    header = b"NRRD0004\ntype: double\ndimension: 3\nsizes: 2 2 2\nendian: little\nencoding: raw\n\n"
    (tmp_path / "a.nrrd").write_bytes(header + np.linspace(0.1, 0.8, 8).tobytes())
    with pytest.warns(mt.DoubtWarning) as warnings:
        scan = client.ingest("rounded", tmp_path / "a.nrrd", round=True)
    assert [str(each.message) for each in warnings] == [f"rounded: {doubt}" for doubt in scan.info.doubts]
    assert warnings[0].filename == __file__


@pytest.mark.parametrize(
    ("array", "cause"),
    [
        (Lazy("u2", np.full((4, 5, 6), 0.5)), "0.5 cannot be stored"),
        (Lazy("u2", np.full((4, 5, 6), -1, "i2")), "-1 cannot be stored"),
        (Lazy("u1", np.full((4, 5, 6), np.nan, "f4")), "nan cannot be stored"),
        (Lazy("f4", np.full((4, 5, 6), 0.1)), "0.1 cannot be stored"),
        (Lazy("f4", np.full((4, 5, 6), 1j)), "complex"),
        (Lazy("u1", np.ones(6, "u1")), r"gave \(6,\)"),
        (np.ma.masked_equal(np.arange(8, dtype="u1").reshape(2, 2, 2), 3), "mask"),
    ],
)
def test_values_that_would_change_are_refused(client, array, cause):
    with pytest.raises(mt.InvalidError, match=cause):
        client.ingest("refused", array)
    assert client.list(prefix="refused") == []


def test_values_of_another_type_are_stored_if_they_fit(client):
    values = np.array([np.nan, np.inf, 0.5] * 40).reshape(4, 5, 6)
    assert np.array_equal(client.ingest("fits", Lazy("f4", values)), values, equal_nan=True)


@pytest.mark.parametrize("dtype", ["u4", "i4", "i8", "u8", "f8"])
def test_wide_labels_keep_their_ids_and_are_never_blended(client, dtype):
    ids = np.random.default_rng(1).choice([0, 7, BIG_ID], (9, 9, 9)).astype(dtype)
    scan = client.ingest("atlas", ids, labels=True, replace=True)
    assert scan.dtype == np.uint32
    assert np.array_equal(scan, ids)
    assert set(np.unique(scan.slice(normal=(1, 2, 3), pixel=0.3))) == {0, 7, BIG_ID}


def test_labels_that_do_not_fit_are_refused(client):
    assert client.ingest("signed", np.full((2, 2, 2), -1), labels=True)[0, 0, 0] == -1
    assert client.ingest("wide", np.full((2, 2, 2), 2**60 + 1), labels=True)[0, 0, 0].item() == 2**60 + 1
    for value in 2.0**32, -40_000, 0.5:
        with pytest.raises(mt.InvalidError, match="cannot be stored"):
            client.ingest("refused", np.full((2, 2, 2), value), labels=True)


def test_a_slab_by_thickness_keeps_a_thin_feature(client):
    voxels = np.zeros((40, 8, 8), "i2")
    voxels[20] = 1000
    scan = client.ingest("spot", voxels, affine=np.eye(4))
    for thickness in 1, 2, 3.5, 4, 10:
        slab = scan.slice(view="axial", position=20, slab="max", thickness=thickness)
        assert (slab.min(), slab.coarse) == (1000, False)


def test_a_failed_ingests_traceback_holds_no_view_of_its_memory(client):
    with pytest.raises(AttributeError) as failure:
        client.ingest("refused", Lazy("u1", None))
    values = [value for entry in failure.traceback for value in entry.locals.values()]
    assert not any(isinstance(value, memoryview) for value in values)


def test_an_array_is_read_at_its_callers_priority(client):
    """A thread that yields the processor while it holds the GIL stops every other, and their deadlines."""
    seen = set()

    class Watched(Lazy):
        def __getitem__(self, key):
            seen.add(os.getpriority(os.PRIO_PROCESS, threading.get_native_id()))
            return super().__getitem__(key)

    client.ingest("prompt", Watched("u1", np.ones((4, 5, 6), "u1")))
    assert seen == {os.getpriority(os.PRIO_PROCESS, threading.get_native_id())}


AFTER_MAIN = """
import atexit, microtome, sys, threading
scan = microtome.connect(sys.argv[1]).open("long")
def read():
    print(scan[::64, 0, 0].tolist())
atexit.register(read)
threading.Thread(target=lambda: (threading.main_thread().join(), read())).start()
"""


def test_a_strided_index_works_after_the_main_thread_has_ended(cluster, client):
    client.ingest("long", np.arange(200, dtype="u1").reshape(200, 1, 1))
    environment = {**cluster.env, "PYTHONPATH": str(Path(mt.__file__).parents[1])}
    command = [sys.executable, "-c", AFTER_MAIN, cluster.dir]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60, check=False)
    assert (done.stdout, done.stderr) == ("[0, 64, 128, 192]\n" * 2, "")


BUSY_AT_EXIT = """
import microtome, numpy, sys, threading, time
client = microtome.connect(sys.argv[1])
scan = client.open("ramp")
class Slow:
    shape, dtype = (100_000, 8, 8), numpy.dtype("u1")
    def __getitem__(self, key):
        while True:
            time.sleep(0.001)
def repeat(work):
    while True:
        work()
for work in (
    lambda: scan.slice(normal=(0, 0, 1)),
    lambda: scan[3],
    lambda: client.ingest("never", Slow(), progress=lambda *_: time.sleep(0.001)),
):
    threading.Thread(target=repeat, args=[work], daemon=True).start()
time.sleep(0.3)
"""


@pytest.mark.usefixtures("ramp")
def test_threads_that_are_busy_do_not_spoil_the_exit(cluster):
    environment = {**cluster.env, "PYTHONPATH": str(Path(mt.__file__).parents[1])}
    for _ in range(3):
        command = [sys.executable, "-c", BUSY_AT_EXIT, cluster.dir]
        done = subprocess.run(command, env=environment, capture_output=True, timeout=60, check=False)
        assert (done.returncode, done.stderr) == (0, b"")


def test_an_array_like_tensorstores_is_stored(client):
    """Its dtype is not NumPy's, its indices may start anywhere, and other programs can write to its store."""
    voxels = np.arange(120, dtype="u2").reshape(4, 5, 6)

    class Store:
        shape, dtype = voxels.shape, SimpleNamespace(numpy_dtype=voxels.dtype)
        domain, kvstore = SimpleNamespace(inclusive_min=(10, -2, 0)), "file://"
        changes = 0

        def __getitem__(self, key):
            np.add(voxels, self.changes, out=voxels)
            firsts = zip(key, self.domain.inclusive_min, strict=True)
            return voxels[
                tuple(slice(part.start - first, part.stop - first) for part, first in firsts)
            ].copy()

    assert np.array_equal(client.ingest("store", Store()), voxels)
    Store.changes = 1
    with pytest.raises(mt.InvalidError, match="changed"):
        client.ingest("changing-store", Store(), fingerprint="store")


def test_a_plain_memory_map_that_changes_is_refused_despite_a_fingerprint(client):
    mapped = np.frombuffer(mmap.mmap(-1, 120), "u1").reshape(4, 5, 6)

    class Written(np.ndarray):
        def __getitem__(self, box):
            piece, mapped[...] = mapped[box].copy(), 1
            return piece

    with pytest.raises(mt.InvalidError, match="changed while"):
        client.ingest("mapped", mapped.view(Written), fingerprint="mapped")
    assert np.array_equal(client.ingest("mapped", mapped, fingerprint="mapped"), mapped)

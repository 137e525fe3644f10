"""The reading API is the same through the nodes and through a gateway, and in other processes."""

import copy
import dataclasses
import multiprocessing
import os
import pickle
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.reduction import ForkingPickler
from pathlib import Path

import numpy as np
import numpy_model
import pytest
from scans import oblique_plane
from test_python import AFFINE, DIMS, axial, mt
from web import Gateway, another_gateway

NAME = "a b%2F?#é"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, gateway=True)


@pytest.fixture(scope="module")
def owner(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


@pytest.fixture(scope="module")
def gateway(cluster):
    return Gateway.of(cluster)


@pytest.fixture(scope="module")
def volume(owner):
    volume = numpy_model.noise("int16", 1, DIMS)
    owner.ingest(NAME, volume, affine=AFFINE, slope=2, intercept=-1024)
    return volume


@pytest.fixture
def remote(gateway):
    with mt.connect(gateway.url, token=gateway.token) as client:
        yield client


@pytest.fixture(params=["nodes", "gateway"])
def client(request, cluster, remote):
    if request.param == "gateway":
        yield remote
    else:
        with mt.connect(cluster.dir) as client:
            yield client


def test_a_gateway_gives_what_the_nodes_give(owner, remote, volume):
    assert remote.list(contains="B%") == owner.list(contains="B%") != []
    planes = [
        oblique_plane(volume, 1),
        {"view": "coronal", "slab": "max", "thickness": 5, "fill": -7, "size": np.array([40, 50])},
        {"centre": (-20, 10, 100), "normal": np.float32([1, 0.1, 1]), "mm": True, "interp": "nearest"},
        {},
    ]
    for far, near in zip(remote.open(NAME).levels, owner.open(NAME).levels, strict=True):
        assert (far.info, far.shape, far.dtype) == (near.info, near.shape, near.dtype)
        assert np.array_equal(far, near)
        for got, expected in zip(far.slices(planes), near.slices(planes), strict=True):
            assert np.array_equal(got, expected)
            assert vars(got) == vars(expected)
            assert got.flags.writeable


@pytest.mark.parametrize("voxel_type", ["uint8", "float32", "rgb8"])
def test_indexing_with_steps_and_in_pieces(owner, client, voxel_type, monkeypatch):
    monkeypatch.setattr("microtome._gateway._MOST_PIECE_BYTES", 400_000)
    volume = numpy_model.noise(voxel_type, 2, (125, 63, 94))
    owner.ingest(voxel_type, volume, replace=True)
    scan, random = client.open(voxel_type), np.random.default_rng(3)
    for _ in range(30):
        steps = random.choice([1, 1, 2, -3, 31, 32, 10**12], 3).tolist()
        key = tuple(slice(random.choice([None, 30, 31, 62]), None, step) for step in steps)
        assert np.array_equal(scan[key], volume[key]), key


def test_large_boxes_are_read_in_bulk(owner, client):
    volume = np.tile(numpy_model.noise("uint16", 3, (110, 130, 70)), (3, 3, 3))
    owner.ingest("large", volume, replace=True)
    for key in np.s_[1:], np.s_[:, ::2]:
        assert np.array_equal(client.open("large")[key], volume[key])


def test_versions_never_go_back_or_mix(owner, client, volume):
    owner.ingest("moving", volume, replace=True, slope=1)
    first = client.open("moving")
    images = first.slices(map(axial, range(9)), ahead=8)
    assert next(images).version == first.version
    owner.ingest("moving", ~volume, replace=True, slope=3)
    client.list(prefix="moving")  # Seven slices of the first version are cut and waiting.
    for z, image in enumerate(images, 1):
        assert (image.version, image.info.slope) == (first.version + 1, 3)
        assert np.array_equal(image, ~volume[z])
    with pytest.raises(mt.ConflictError):
        first[0]


def test_a_listing_that_is_overtaken_shows_the_newer_version(owner, client, volume, monkeypatch):
    owner.ingest("listed", volume[:2], replace=True)
    transport = client._connection.transport
    page = transport.page

    def overtaken(*query):
        answer = page(*query)
        owner.ingest("listed", volume[:3], replace=True)
        client.open("listed")
        return answer

    monkeypatch.setattr(transport, "page", overtaken)
    assert [info.dims[2] for info in client.list(prefix="listed")] == [3]


def test_errors_through_a_gateway(gateway, remote, volume, monkeypatch):
    monkeypatch.delenv("MICROTOME_TOKEN", raising=False)
    cases = [
        (mt.NotFoundError, "no scan", lambda: remote.open("absent")),
        (mt.InvalidError, "name", lambda: remote.open("a/b")),
        (mt.InvalidError, "colour", lambda: remote.open(NAME).slice(colour="red")),
        (mt.InvalidError, "gateway", lambda: remote.ingest("new", volume)),
        (mt.DeniedError, "not from this cluster", lambda: mt.connect(gateway.url, token="wrong")),
        (mt.InvalidError, "needs a token", lambda: mt.connect(gateway.url)),
        (mt.InvalidError, "one line", lambda: mt.connect(gateway.url, token="a\r\nb")),
    ]
    for expected, cause, call in cases:
        with pytest.raises(expected, match=cause):
            call()


def test_tls_and_a_gateway_that_restarts(cluster, gateway, volume, tmp_path, monkeypatch):
    monkeypatch.setattr("microtome._channel._is_loopback", lambda _: False)
    with pytest.raises(mt.InvalidError, match="https"):
        mt.connect(gateway.url, token=gateway.token)
    cluster("certificate", "--host", "127.0.0.1", "--dir", tmp_path)
    tls = "--tls-cert", tmp_path / "server.pem", "--tls-key", tmp_path / "server-key.pem"
    with another_gateway(cluster, gateway.token, *tls) as secure:
        with pytest.raises(mt.InvalidError, match="ca_file"):
            mt.connect(secure.url, token=gateway.token)
        scan = mt.connect(secure.url, token=gateway.token, ca_file=tmp_path / "ca.pem").open(NAME)
        trust = ssl.create_default_context(cafile=tmp_path / "ca.pem")
        assert b"multiscales" in urllib.request.urlopen(scan.link() + "zarr.json", context=trust).read()
    with another_gateway(cluster, gateway.token, *tls, listen=f"127.0.0.1:{secure.address[1]}"):
        assert np.array_equal(scan[7], volume[7])
    with pytest.raises(mt.UnavailableError):
        scan[7]


def sum_of_plane(scan, z):
    return int(scan[z].sum()), int(scan.slice(**axial(z)).sum())


def test_a_scan_survives_a_fork_while_threads_use_it(client, volume):
    scan, done = client.open(NAME), threading.Event()
    images = scan.slices(map(axial, range(4)))
    next(images)

    def keep_busy():
        while not done.is_set():
            sum_of_plane(client.open(NAME), 1)

    def child():
        assert sum_of_plane(scan, 5) == (volume[5].sum(),) * 2
        assert np.array_equal(list(images), volume[1:4])

    with ThreadPoolExecutor(2) as pool:
        busy = [pool.submit(keep_busy) for _ in range(2)]
        children = [multiprocessing.get_context("fork").Process(target=child, daemon=True) for _ in range(8)]
        for each in children:
            each.start()
        for each in children:
            each.join(30)
        done.set()
    assert [each.exitcode for each in children] == [0] * 8
    assert [each.result() for each in busy] == [None] * 2
    assert np.array_equal(list(images), volume[1:4])


def test_a_scan_reaches_spawned_workers(client, volume):
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        sums = pool.starmap(sum_of_plane, [(client.open(NAME), z) for z in range(4)], chunksize=1)
    assert sums == [(volume[z].sum(),) * 2 for z in range(4)]


def run_python(code, data, package=Path(mt.__file__).parents[1]):
    environment = {**os.environ, "PYTHONPATH": str(package)}
    return subprocess.check_output([sys.executable, "-c", code], input=data, env=environment)


def test_a_saved_pickle_works_only_with_its_readers_own_token(client, gateway, volume, monkeypatch):
    saved = pickle.dumps([client.open(NAME)] + client.open(NAME).levels)
    assert gateway.token.split(".")[0].encode() not in saved  # Every token starts so, a link's too.
    assert pickle.loads(saved)[1][3].sum() == volume[3].sum()
    monkeypatch.setenv("MICROTOME_TOKEN", gateway.token)
    code = "import pickle, sys; print(pickle.load(sys.stdin.buffer)[1][3].sum())"
    assert int(run_python(code, saved)) == volume[3].sum()


def test_a_saved_description_does_not_name_the_patient(owner):
    info = owner.ingest("named", np.zeros((2, 2, 2), "u1"), tags={"patient_name": "Roe", "arm": "b"}).info
    assert pickle.loads(pickle.dumps(info)) == dataclasses.replace(info, attributes={"arm": "b"})
    assert b"Roe" not in pickle.dumps(owner.list())
    assert copy.copy(info) == copy.deepcopy(info) == pickle.loads(ForkingPickler.dumps(info)) == info


@pytest.mark.parametrize("duplicate", [copy.deepcopy, lambda scan: pickle.loads(pickle.dumps(scan))])
def test_a_copy_of_a_scan_is_never_behind_its_client(owner, client, duplicate):
    voxels = np.zeros((2, 2, 2), "u1")
    owner.ingest("copied", voxels, replace=True)
    scan = duplicate(client.open("copied"))
    for _ in range(3):  # The copy's own poll may come in between.
        scan.slice()
        owner.ingest("copied", voxels, replace=True)
        assert client.open("copied").version == scan.slice().version


class LikeDask:
    def __init__(self, values):
        self.shape, self.dtype, self.compute = values.shape, values.dtype, lambda: values

    def __getitem__(self, key):
        return LikeDask(self.compute()[key])

    def __dask_graph__(self):
        return {}

    def __array__(self, *_args, **_options):
        return np.asarray(self.compute())


def test_a_lazy_array_is_refused_if_it_has_masked_voxels(owner):
    values = np.arange(8, dtype="i2").reshape(2, 2, 2)
    assert np.array_equal(owner.ingest("lazy", LikeDask(values)), values)
    with pytest.raises(mt.InvalidError, match="mask"):
        owner.ingest("defaced", LikeDask(np.ma.masked_less(values, 3)))


def test_the_pure_wheel_needs_only_numpy(cluster, volume, tmp_path):
    subprocess.run([Path(__file__).parents[2] / "packaging/wheel", tmp_path], check=True)
    (wheel,) = tmp_path.glob("microtome-*-py3-none-any.whl")
    code = f"import microtome; print(microtome.connect(input()).open({NAME!r})[3].sum(), microtome.__file__)"
    total, file = run_python(code, cluster.status()["gateway"].encode(), wheel).split()
    assert (int(total), Path(file.decode()).parents[1]) == (volume[3].sum(), wheel)


@pytest.mark.timed
@pytest.mark.parametrize("transport", ["nodes", "gateway"])
def test_a_slice_that_starts_again_keeps_its_deadline(start_cluster, volume, transport):
    cluster = start_cluster(nodes=3, gateway=True)
    owner = mt.connect(cluster.dir)
    owner.ingest("a", volume)
    client = mt.connect(cluster.dir if transport == "nodes" else cluster.status()["gateway"])
    images = client.open("a").slices(map(axial, range(2)))
    next(images)
    owner.ingest("a", volume, replace=True)
    client.list()  # The second slice must now start again, and open the scan first.
    cluster.pause(0, 1, 2)
    frozen_at = time.monotonic()
    time.sleep(0.9)
    try:
        with pytest.raises(mt.UnavailableError):
            next(images)
        assert time.monotonic() - frozen_at < 2
    finally:
        cluster.resume(0, 1, 2)


@pytest.mark.timed
def test_an_export_through_a_gateway_counts_the_time_of_its_open(
    start_cluster, volume, tmp_path, monkeypatch
):
    cluster = start_cluster(nodes=5, gateway=True)
    mt.connect(cluster.dir).ingest("a", np.tile(volume, (2, 2, 2)))
    client = mt.connect(cluster.status()["gateway"])
    real_open = mt._gateway.Gateway.open
    monkeypatch.setattr(mt._gateway.Gateway, "open", lambda *args: (real_open(*args), time.sleep(0.5))[0])
    client.open("a")
    cluster.pause(3, 4)
    asked_at = time.monotonic()
    try:
        with pytest.raises(mt.UnavailableError) as failure:
            client.export("a", tmp_path / "a.raw")
        assert time.monotonic() - asked_at < 2
        assert "cannot reach the gateway" not in str(failure.value)
    finally:
        cluster.resume(3, 4)


def test_a_level_that_the_newest_version_lacks_keeps_its_description(owner):
    scan = owner.ingest("relabelled", np.ones((9, 99, 99), "uint8"))
    level = scan.levels[1]
    owner.correct("relabelled", labels=True)
    assert scan.slice().info.levels == 1
    assert (level.info.version, level.info.level) == (1, 1)


def test_masked_labels_of_a_wide_type_are_stored_unless_some_are_masked(owner):
    labels = np.ma.array(np.ones((2, 2, 2)), "int64")
    assert owner.ingest("unmasked", labels, labels=True)[...].all()
    labels[0, 0, 0] = np.ma.masked
    with pytest.raises(mt.InvalidError):
        owner.ingest("masked", labels, labels=True)

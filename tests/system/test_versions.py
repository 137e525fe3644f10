"""Every kind of read keeps to the newest version, and fails or stops in time."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import freeze, wait_until
from test_python import PACKAGE
from test_python import mt as microtome
from web import Gateway

PLANE = {"origin": (0, 0, 9), "u": (1, 0, 0), "v": (0, 1, 0)}
SLICE, WEB_SLICE = PLANE | {"size": (40, 40)}, PLANE | {"viewport": (40, 40)}


def voxels(value):
    return np.full((40, 40, 40), value, "u1")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, disks=1, gateway=True)


@pytest.fixture
def client(cluster):
    with microtome.connect(cluster.dir) as connected:
        yield connected


@pytest.fixture
def writer(cluster):
    with microtome.connect(cluster.dir) as connected:
        yield connected


@contextlib.contextmanager
def frozen(cluster, catalog_only=False):
    pids = [cluster.etcd_pid(node) if catalog_only else cluster.pid(node) for node in range(cluster.nodes)]
    freeze(*pids)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        wait_until(lambda: cluster.run("status", "--check", status=None).returncode == 0, 60)


def test_no_box_is_older_than_a_listing(client, writer):
    writer.ingest("listed", voxels(1))
    for version in range(2, 7):
        scan = client.open("listed")
        writer.ingest("listed", voxels(version), replace=True)
        assert client.list("listed")[0].version == version
        with pytest.raises(microtome.ConflictError):
            scan[...]


def test_no_export_is_older_than_a_listing(client, writer, tmp_path):
    def overtake(*_):
        writer.ingest("exported", voxels(2), replace=True)
        client.list("exported")

    writer.ingest("exported", voxels(1))
    with pytest.raises(microtome.ConflictError):
        client.export("exported", tmp_path / "old.raw", progress=overtake)
    assert not list(tmp_path.iterdir())


def test_threads_that_list_and_replace_through_one_client_get_no_error(client, writer):
    def versions(_):
        shown = []
        while not replaced.is_set():
            shown.append(client.list("shared")[0].version)
        return shown

    replaced = threading.Event()
    for number in range(20):
        writer.ingest(f"shared-{number}", voxels(1))
    with ThreadPoolExecutor(6) as pool:
        listers = pool.map(versions, range(6))
        try:
            for replacer in [client, writer] * 15:
                replacer.ingest("shared-0", voxels(2), replace=True)
        finally:
            replaced.set()
        assert all(shown == sorted(shown) for shown in listers)


def test_a_plane_is_placed_by_the_newest_geometry(client, writer):
    def view():
        with contextlib.suppress(microtome.InvalidError):
            return scan.slice(view="axial").version

    writer.ingest("mended", voxels(1))
    scan = client.open("mended")
    assert view() is None
    writer.ingest("mended", voxels(2), affine=np.eye(4), replace=True)
    assert wait_until(view, 10) == 2


@pytest.mark.timed
def test_a_slice_that_starts_again_keeps_its_deadline(cluster, client, writer):
    """The second slice is whole, and waits for its turn, when the client is shown a newer version."""
    writer.ingest("overtaken", voxels(1))
    images = client.open("overtaken").slices([SLICE, SLICE])
    next(images)
    writer.ingest("overtaken", voxels(2), replace=True)
    client.list("overtaken")
    with frozen(cluster):
        time.sleep(2)
        start = time.monotonic()
        with pytest.raises(microtome.UnavailableError):
            next(images)
        assert time.monotonic() - start < 1.45, "it was given a new 1.5 s"


@pytest.mark.timed
def test_requests_that_queue_on_a_websocket_hear_of_an_outage_in_time(cluster, writer):
    writer.ingest("queued", voxels(1))
    gateway = Gateway.of(cluster)
    with gateway.stream() as unopened, gateway.stream() as held_back, frozen(cluster):
        start = time.monotonic()
        for stream in (unopened, held_back):
            stream.send(type="credit", slices=2)
        for number in (1, 2):
            unopened.send(type="slice", id=number, scan="queued", **WEB_SLICE)
            time.sleep(0.05)
        held_back.send(type="slice", scan="queued", waited_ms=1000, **WEB_SLICE)
        assert held_back.receive()["error"] == "unavailable"
        assert time.monotonic() - start < 0.1 + 1.3
        assert [unopened.receive()["error"] for _ in range(2)] == ["unavailable"] * 2
        assert time.monotonic() - start < 0.05 + 2


@pytest.mark.timed
def test_time_held_back_counts_only_while_the_nodes_were_silent(cluster, writer):
    writer.ingest("held", voxels(1))
    with Gateway.of(cluster).stream() as stream:
        stream.send(type="credit", slices=3)
        stream.send(type="slice", scan="held", **WEB_SLICE)
        assert stream.receive().get("version") == 1
        with frozen(cluster):
            stream.send(type="slice", scan="held", waited_ms=1000, **WEB_SLICE)
            time.sleep(0.8)
        assert stream.receive().get("version") == 1
        with frozen(cluster):
            start = time.monotonic()
            time.sleep(1)
            stream.send(type="slice", scan="held", waited_ms=1000, **WEB_SLICE)
            assert stream.receive()["error"] == "unavailable"
            assert time.monotonic() - start < 2


def test_a_wait_for_credit_leaves_the_nodes_their_time(cluster, writer):
    writer.ingest("credited", voxels(1))
    with Gateway.of(cluster).stream() as stream:
        stream.send(type="slice", scan="credited", **WEB_SLICE)
        time.sleep(1.6)
        with frozen(cluster):
            stream.send(type="credit", slices=1)
            time.sleep(0.4)
        assert stream.receive().get("version") == 1


def test_a_request_that_waits_for_its_turn_opens_its_scan_meanwhile(cluster, writer):
    """Otherwise its wait may leave a healthy catalog no time to answer."""
    writer.ingest("awaited", voxels(1))
    with Gateway.of(cluster).stream() as stream:
        stream.send(type="slice", scan="awaited", **WEB_SLICE)
        time.sleep(2)
        with frozen(cluster, catalog_only=True):
            stream.send(type="credit", slices=1)
            assert stream.receive().get("version") == 1


def test_a_request_that_waits_for_its_turn_learns_of_changes_meanwhile(cluster, writer):
    writer.ingest("changed", voxels(1))
    with Gateway.of(cluster).stream() as stream:
        stream.send(type="slice", scan="changed", **WEB_SLICE)
        time.sleep(1)
        writer.ingest("changed", voxels(2), replace=True)
        stream.send(type="slice", scan="changed", min_version=2, **WEB_SLICE)
        stream.send(type="slice", scan="absent", pane=1, waited_ms=60000, **WEB_SLICE)
        time.sleep(2)
        with frozen(cluster, catalog_only=True):
            stream.send(type="credit", slices=2)
            answers = stream.receive(), stream.receive()
    assert {answer.get("error") or answer["version"] for answer in answers} == {2, "not_found"}


def test_scans_that_were_ingested_or_viewed_need_no_catalog(cluster, client):
    def over_http(_=None):
        plane = PLANE | {"u": (0.04, 0, 0), "v": (0, 0.04, 0), "viewport": (1000, 1000)}
        return gateway.slice("kept", min_version=1, **plane).status

    scan, gateway = client.ingest("kept", voxels(7)), Gateway.of(cluster)
    assert over_http() == 200
    heavy = {"slab": "max", "samples": 40, "w": (0, 0, 0.1), "viewport": (500, 500)}  # Another lane's work.
    with frozen(cluster, catalog_only=True), ThreadPoolExecutor(4) as pool:
        assert (scan.slice(**SLICE) == 7).all()
        assert (scan[...] == 7).all()
        assert set(pool.map(over_http, range(20))) == {200}
        assert gateway.slice("kept", min_version=1, **PLANE, **heavy).status == 200


INTERRUPTED = """
import microtome, numpy, sys, time
client, stored = microtome.connect(sys.argv[1]), None
def progress(done, total):
    if done == total:
        print(flush=True)
try:
    stored = client.ingest(sys.argv[2], numpy.ones((8, 8, 8), "u1"), progress=progress)
    time.sleep(60)
except KeyboardInterrupt as interrupt:
    print("stored" if stored else "nothing", *getattr(interrupt, "__notes__", ()))
"""


@pytest.mark.parametrize("delay_ms", [0, 4, 8, 16, 32, 64])
def test_an_interrupted_ingest_tells_the_truth(cluster, client, delay_ms):
    """The catalog stalls at some point between the last voxel and the end of the commit."""
    name = f"interrupted-{delay_ms}"
    command = [sys.executable, "-c", INTERRUPTED, cluster.dir, name]
    env = os.environ | {"PYTHONPATH": str(PACKAGE)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=env) as child:
        child.stdout.readline()
        time.sleep(delay_ms / 1000)
        with frozen(cluster, catalog_only=True):
            time.sleep(0.2)
            child.send_signal(signal.SIGINT)
            time.sleep(0.2)
        said = child.communicate(timeout=20)[0]
    if "cannot tell" not in said:
        assert said.split()[0] == ("stored" if client.list(name) else "nothing")


@pytest.mark.timed
def test_ctrl_c_is_prompt_without_a_catalog(cluster, client):
    calls = [lambda: client.ingest("never", voxels(1)), client.list, lambda: client.remove("never")]
    with frozen(cluster, catalog_only=True):
        for call in calls:
            threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
            start = time.monotonic()
            with pytest.raises(KeyboardInterrupt):
                call()
            assert time.monotonic() - start < 1.5


def test_an_exception_from_the_last_progress_call_leaves_no_version(client):
    def progress(done, total):
        if done == total:
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        client.ingest("unreported", voxels(1), progress=progress)
    assert client.list("unreported") == []


def test_sigterm_ends_a_node_whose_writers_wait_for_the_catalog(start_cluster):
    cluster, members = start_cluster(nodes=3, disks=1), []

    class Stalling:
        shape, dtype = (8, 8, 8), np.dtype("u1")

        def __getitem__(self, key):
            members.extend(map(cluster.etcd_pid, (0, 1)))  # The nodes are about to seal their shares.
            freeze(*members)
            return np.ones(self.shape, self.dtype)[key]

    with ThreadPoolExecutor() as pool:
        pool.submit(microtome.connect(cluster.dir).ingest, "scan", Stalling())
        try:
            wait_until(lambda: members)
            time.sleep(1)
            os.kill(cluster.pid(2), signal.SIGTERM)
            wait_until(lambda: not cluster.pid(2), 10, "the node's end")
        finally:
            cluster.resume(0, 1)


def test_an_outage_during_the_export_of_a_replaced_scan_is_an_outage(start_cluster, tmp_path):
    cluster = start_cluster("--disk-mb-per-s", 1, nodes=3, disks=1, cache_mb=1)
    writer = microtome.connect(cluster.dir)
    writer.ingest("scan", np.random.default_rng(1).integers(0, 255, (124, 250, 250), "u1"))
    with cluster.popen("export", "scan", "-o", tmp_path / "scan.raw") as export:
        wait_until(lambda: list(tmp_path.iterdir()), what="the export's start")
        freeze(export.pid)  # So that it cannot finish, however long the ingest takes.
        try:
            writer.ingest("scan", voxels(2), replace=True)
        finally:
            export.send_signal(signal.SIGCONT)
        time.sleep(1)
        cluster.kill_all()
        assert export.wait(30) == 3

"""The library leaves its host program sound, and a command says truly what became of its input and output."""

import ctypes
import json
import os
import platform
import signal
import subprocess
import sys
import time
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import protocol
import pytest
from test_python import PACKAGE
from test_python import mt as microtome

SMALL = np.ones((8, 8, 8), "u1")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    started = start_module_cluster("--tls", nodes=3, disks=1)
    started.run("ingest", "phantom:1", "--name", "ct", "--dims", "64,64,64")
    return started


@pytest.fixture
def client(cluster):
    with microtome.connect(cluster.dir) as connected:
        yield connected


BUSY = """
import microtome, os, signal, sys, threading, time
def view():
    return microtome.connect(sys.argv[1]).open("ct").slice()
def repeat(work):
    while True:
        work()
scan = microtome.connect(sys.argv[1]).open("ct")
for work in (view, view, view, scan.slice):
    threading.Thread(target=repeat, args=(work,), daemon=True).start()
time.sleep(0.03)
"""

EXITS = """
import microtome, numpy, os, sys, threading, time
def repeat(work):
    while True:
        work()
ingest = lambda: client.ingest(f"scan-{os.getpid()}", numpy.ones((8, 8, 8), "u1"), replace=True)
view = lambda: microtome.connect(sys.argv[1]).open("ct").slice()
client = microtome.connect(sys.argv[1])
for work in (ingest, view, view, view):
    threading.Thread(target=repeat, args=(work,), daemon=True).start()
time.sleep(0.05)
"""

SHORT_OF_DESCRIPTORS = """
import microtome, resource, sys
for limit in range(8, 60):
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, 60))
    try:
        microtome.connect(sys.argv[1])
    except microtome.Error:
        pass
"""

SHORT_OF_THREADS = """
import microtome, resource, sys
size = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (size + (1 << 20), -1))
try:
    microtome.connect(sys.argv[1])
except microtome.InternalError:
    pass
"""

FORKS = """
for _ in range(150):
    if not (child := os.fork()):
        signal.alarm(20)
        view()
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0
"""


def status_of(program, cluster):
    env = os.environ | {"PYTHONPATH": str(PACKAGE)}
    return subprocess.run(
        [sys.executable, "-c", program, cluster.dir], env=env, timeout=300, check=False
    ).returncode


def test_a_program_exits_while_its_daemon_threads_are_in_calls(cluster):
    with ThreadPoolExecutor(2) as pool:
        assert set(pool.map(status_of, [EXITS] * 40, [cluster] * 40)) == {0}


def test_a_child_of_a_busy_program_connects_again(cluster):
    assert status_of(BUSY + FORKS, cluster) == 0


@pytest.mark.parametrize("program", [SHORT_OF_DESCRIPTORS, SHORT_OF_THREADS], ids=["descriptors", "threads"])
def test_a_shortage_is_an_error_of_the_library(cluster, program):
    assert status_of(program, cluster) == 0


@pytest.mark.skipif(platform.machine() != "x86_64", reason="it sets x86's MXCSR")
def test_a_program_that_flushes_denormals_gets_the_same_bytes(cluster):
    def work(name, mode_bits):
        libm, modes = ctypes.CDLL("libm.so.6"), (ctypes.c_uint32 * 8)()
        libm.fegetenv(modes)
        modes[7] |= mode_bits
        libm.fesetenv(modes)
        scan = microtome.connect(cluster.dir).ingest(name, denormals)
        return scan.levels[1][...].tobytes(), scan.slice(slab="mean", samples=20, w=(0, 0, 1)).tobytes()

    denormals = np.random.default_rng(1).integers(1, 1 << 23, (70, 70, 70), dtype="u4").view("f4")
    with ThreadPoolExecutor(1) as own_thread:
        plain, flushing = own_thread.map(work, ["plain", "flushing"], [0, 0x8040])
    assert plain == flushing


class Shapeless:
    """As a Dask array whose chunks have unknown sizes."""

    shape, dtype, __getitem__ = (np.nan, 8, 8), SMALL.dtype, SMALL.__getitem__


@pytest.mark.parametrize(
    "call",
    [
        lambda client: client.ingest("bad", np.broadcast_to(np.uint8(1), (2**32 + 5, 4, 4))),
        lambda client: client.ingest("bad", SMALL, memory_mb=-1),
        lambda client: client.ingest("bad", SMALL, memory_mb="1"),
        lambda client: client.ingest("bad", SMALL, window=(1, -5)),
        lambda client: client.ingest("bad", SMALL, window=5),
        lambda client: client.ingest("bad", SMALL, slope="steep"),
        lambda client: client.ingest("bad", SMALL, progress=3),
        lambda client: client.ingest("bad\udc80", SMALL),
        lambda client: client.open("\ud800"),
        lambda client: client.open(None),
        lambda client: client.list("\ud800"),
        lambda client: client.remove(7),
        lambda client: client.export("ct", "\ud800.raw"),
        lambda client: client.ingest("bad", SMALL, replace=SMALL),
        lambda client: client.ingest("bad", types.SimpleNamespace(shape=(8, 8, 8), dtype="u1")),
        lambda client: client.ingest("bad", Shapeless()),
        lambda client: microtome.connect(SMALL),
        lambda client: next(client.open("ct").slices(None)),
        lambda client: next(client.open("ct").slices([None])),
        lambda client: next(client.open("ct").slices({"view": "axial"})),
        lambda client: next(client.open("ct").slices([{}], ahead=None)),
        lambda client: client.open("ct").slice(level=np.zeros(2, "u1,u1")),
        lambda client: client.open("ct").slice(pixel=10**5000),
        lambda client: client.open("ct")[64],
        lambda client: client.open("ct")[::0],
        lambda client: client.open("ct")[1.5:],
        lambda client: client.open("ct").__array__("no type"),
    ],
)
def test_a_bad_argument_is_an_invalid_error(client, call):
    with pytest.raises(microtome.InvalidError):
        call(client)
    assert client.list("bad") == []


def test_a_relative_path_in_a_deleted_folder_is_an_invalid_error(tmp_path, monkeypatch):
    (gone := tmp_path / "gone").mkdir()
    monkeypatch.chdir(gone)
    gone.rmdir()
    with pytest.raises(microtome.InvalidError):
        microtome.connect("cluster")


def test_an_index_that_does_not_fit_in_memory_is_an_error_of_the_library():
    with pytest.raises(microtome.InternalError) as raised:
        microtome._indexing.index(..., (2**20,) * 3, np.dtype("u1"), read=None)
    assert isinstance(raised.value, MemoryError)


@pytest.mark.parametrize("command", ["ls", "ls --json", "info ct", "token create lost", "--version"])
def test_a_command_that_loses_its_output_fails(cluster, command):
    with (
        open("/dev/full", "w") as full,
        cluster.popen(*command.split(), stdout=full, stderr=subprocess.PIPE) as process,
    ):
        assert "output could not be written" in process.stderr.read()
        assert process.wait() == 1


def test_a_number_with_leading_zeros_is_decimal(cluster, tmp_path):
    slab = ["slice", "ct", "-o", tmp_path / "slab.raw", "--slab", "max", "--w", "0,0,1", "--samples"]
    assert [cluster.json(*slab, count)["samples"] for count in ("010", "009", "100")] == [10, 9, 100]
    assert cluster.json("settings", "--grace-s", "0100")["grace_s"] == 100


def test_a_name_cannot_steer_a_terminal(cluster, client):
    name = "a\u009b2J\u202eb"
    client.ingest("plain-name", SMALL)
    protocol.give_earlier_name(cluster, "plain-name", name)
    shown = [cluster.run(*words).stdout for words in (["ls"], ["info", name], ["ls", "--json"])]
    shown += [cluster.run("ingest", "phantom:1", "--dims", "8,8,8", "--name", name, status=2).stderr]
    shown += ["".join(log.read_text() for log in cluster.dir.glob("node-*/node.log"))]
    for text in shown:
        assert r"a\u009b2J\u202eb" in text
        assert not {"\u009b", "\u202e"} & set(text)
    assert name in [scan["name"] for scan in json.loads(shown[2])["scans"]]


def test_a_failed_slice_leaves_an_earlier_trace(cluster, tmp_path):
    (trace := tmp_path / "trace.json").write_text("earlier")
    assert cluster.run(
        "slice", "ct", "--trace", trace, "-o", tmp_path / "absent/slice.png", status=None
    ).returncode
    assert [path.read_text() for path in tmp_path.iterdir()] == ["earlier"]


def test_an_export_whose_terminal_closes_leaves_no_draft(cluster, tmp_path):
    """The shell and the kernel each send SIGHUP."""
    cluster.run("ingest", "phantom:2", "--name", "large", "--dims", "400,400,200")
    heeded = signal.signal(signal.SIGHUP, signal.SIG_DFL)  # Under nohup the export would ignore it.
    export = cluster.popen("export", "large", "-o", tmp_path / "large.nii.gz")
    signal.signal(signal.SIGHUP, heeded)
    with export:
        while export.poll() is None:
            if any(tmp_path.iterdir()):
                export.send_signal(signal.SIGHUP)
            time.sleep(0.001)
    left = [path.name for path in tmp_path.iterdir()]
    assert (export.returncode, left) in [(1, []), (0, ["large.nii.gz"])]


def test_an_export_outlasts_a_terminal_that_takes_no_more_output(cluster, tmp_path):
    """One that closes does so between the check for it and the write. A read-only one does so at every write."""
    master, slave = os.openpty()
    read_only = os.open(os.ttyname(slave), os.O_RDONLY | os.O_NOCTTY)
    with open(master, "rb"), open(slave, "rb"), open(read_only, "rb") as terminal:
        assert terminal.isatty()
        assert cluster.popen("export", "ct", "-o", tmp_path / "ct.raw", stderr=terminal).wait(120) == 0
    assert [(path.name, path.stat().st_size) for path in tmp_path.iterdir()] == [("ct.raw", 2 * 64**3)]


def test_a_token_that_could_not_be_saved_is_revoked(cluster, tmp_path):
    assert cluster.run(
        "token", "create", "unsaved", "-o", tmp_path / "absent/file.json", status=None
    ).returncode
    assert all(
        token["revoked"] for token in cluster.json("token", "list")["tokens"] if token["name"] == "unsaved"
    )


def test_a_uint32_scan_that_is_not_labels_can_be_copied(cluster, client, tmp_path):
    counts = np.arange(512, dtype="u4").reshape(8, 8, 8)
    counts.tofile(tmp_path / "counts.raw")
    scan = client.ingest("counts", tmp_path / "counts.raw", dims=(8, 8, 8), type="uint32")
    copy = client.ingest("copied counts", scan)
    assert (copy[...] == counts).all()
    assert copy.info.labels == scan.info.labels


@pytest.mark.parametrize("step", [7, 40, -62, 150])
def test_a_strided_index_is_one_read_of_only_its_result(step):
    def read(ranges, out):
        out[...] = voxels[np.ix_(*ranges)]
        sizes.append(out.size)

    voxels, sizes = np.random.default_rng(1).integers(0, 255, (310, 31, 310), "u1"), []
    key = np.s_[::step, :, 3 :: abs(step)]
    assert np.array_equal(microtome._indexing.index(key, voxels.shape, voxels.dtype, read), voxels[key])
    assert sizes == [voxels[key].size]

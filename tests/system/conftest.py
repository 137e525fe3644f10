"""Fixtures that run the program, and that start, fault and always stop local clusters."""

import collections
import contextlib
import ctypes
import fcntl
import json
import os
import selectors
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import tarfile
import time
import urllib.request
from pathlib import Path

import pytest
from failures import pytest_runtest_makereport  # noqa: F401

BINARY = Path(os.environ.get("MICROTOME_BIN", Path(__file__).parents[2] / "build/bin/microtome"))

# The tests' scans are tiny, and stand for large ones: a fault on any node or disk must reach them.
os.environ.setdefault("MICROTOME_SPREAD_MB", "0")

# A shell's background job ignores SIGINT, and so would the programs that the tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)


class Program:
    """Runs `microtome`. A call asserts its exit status, unless `status` is None."""

    binary = BINARY

    def __init__(self, cluster=None):
        self.env = {key: value for key, value in os.environ.items() if key != "MICROTOME_CLUSTER"}
        if cluster:
            self.env["MICROTOME_CLUSTER"] = str(cluster)

    def run(self, *args, status=0, timeout=120, **options):
        command = [self.binary, *map(str, args)]
        done = subprocess.run(
            command, env=self.env, capture_output=True, text=True, timeout=timeout, check=False, **options
        )
        assert status in (None, done.returncode), f"{args} exited with {done.returncode}: {done.stderr}"
        return done

    __call__ = run

    def json(self, *args, **options):
        return json.loads(self.run(*args, "--json", **options).stdout)

    def popen(self, *args, **options):
        """Starts a command in the background. The caller ends it."""
        return subprocess.Popen([self.binary, *map(str, args)], env=self.env, text=True, **options)


def wait_until(condition, timeout=30, what="the condition", period=0.05):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"{what} did not hold within {timeout} s"
        time.sleep(period)
    return value


def lock_holder(path):
    """The pid of the process that holds a lock file, or None."""
    layout = "hhqqi4x"  # struct flock
    try:
        with open(path, "rb") as file:
            answer = fcntl.fcntl(file, fcntl.F_GETLK, struct.pack(layout, fcntl.F_WRLCK, 0, 0, 0, 0))
    except OSError:
        return None
    kind, _, _, _, pid = struct.unpack(layout, answer)
    return None if kind == fcntl.F_UNLCK else pid


def freeze(*pids):
    """SIGSTOP. Returns once every thread has stopped, which on a busy machine takes milliseconds."""

    def runs(thread):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return (thread / "stat").read_bytes().rsplit(b")", 1)[1].split()[0] not in b"TZX"

    def has_stopped(pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return not any(map(runs, Path(f"/proc/{pid}/task").iterdir()))
        return True

    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(map(has_stopped, pids)), what="the freeze", period=0.001)


def ask_member(folder, path, fields):
    """Calls the etcd of the node in `folder`."""
    host, port = json.loads((folder / "node.json").read_text())["address"].split(":")
    tls = ssl.create_default_context(cafile=folder / "ca.pem")
    tls.load_cert_chain(folder / "cert.pem", folder / "key.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )
    with opener.open(f"https://{host}:{int(port) + 1}/v3/{path}", json.dumps(fields).encode(), 5) as reply:
        return json.load(reply)


class Cluster(Program):
    """A local cluster. Its commands find it through MICROTOME_CLUSTER."""

    def __init__(self, folder):
        super().__init__(folder)
        self.dir = Path(folder)
        self.nodes = 0

    def up(self, *args):
        done = self.run("up", "--dir", self.dir, *args)
        self.nodes = len(json.loads((self.dir / "client.json").read_text())["seeds"])
        return done

    def down(self):
        self.run("down", "--dir", self.dir)

    def status(self):
        return self.json("status")

    def node_dir(self, node):
        return self.dir / f"node-{node}"

    def disk_dir(self, node, disk):
        return self.node_dir(node) / f"disk-{disk}"

    def pid(self, node):
        return lock_holder(self.node_dir(node) / "node.lock")

    def etcd_pid(self, node):
        return lock_holder(self.node_dir(node) / "etcd.lock")

    def pids(self, nodes):
        return [pid for node in nodes for pid in (self.etcd_pid(node), self.pid(node)) if pid]

    def kill(self, *nodes):
        """SIGKILL. Returns once the nodes and their catalog members have ended."""
        processes = [os.pidfd_open(pid) for pid in filter(None, map(self.pid, nodes))]
        for process in processes:
            signal.pidfd_send_signal(process, signal.SIGKILL)
        for process in processes:  # A dying node drops its lock before it frees its port.
            with selectors.DefaultSelector() as ended:
                ended.register(process, selectors.EVENT_READ)
                assert ended.select(30), "a killed node did not end"
            os.close(process)
        wait_until(lambda: not self.pids(nodes), what="the end of the killed nodes")

    def await_leader(self):
        """The node whose etcd leads, and its term. An open may fail until then, if the first vote is tied."""

        def leader():
            for node in filter(self.etcd_pid, range(self.nodes)):
                with contextlib.suppress(OSError):
                    status = ask_member(self.node_dir(node), "maintenance/status", {})
                    if status.get("leader") == status["header"]["member_id"]:
                        return node, int(status["raftTerm"])

        return wait_until(leader, what="an election in etcd")

    def kill_all(self):
        self.kill(*range(self.nodes))

    def pause(self, *nodes):
        """Freezes the nodes and their catalog members."""
        freeze(*self.pids(nodes))

    def resume(self, *nodes):
        for pid in self.pids(nodes):
            os.kill(pid, signal.SIGCONT)

    def wipe(self, *nodes):
        """Kills the nodes and deletes their folders. `up` starts them empty."""
        self.kill(*nodes)
        for node in nodes:
            shutil.rmtree(self.node_dir(node))

    def lose(self, node):
        """Loses a node for good: a file stands where its folder was, so `up` cannot start it."""
        self.wipe(node)
        self.node_dir(node).touch()

    def snapshot(self, node):
        """Copies a node's folder, frozen meanwhile, for `roll_back`."""
        copy = self.dir.with_name(f"{self.dir.name}-node-{node}-{time.monotonic_ns()}")
        self.pause(node)
        try:
            subprocess.run(["cp", "-a", "--sparse=always", self.node_dir(node), copy], check=True)
        finally:
            self.resume(node)
        return copy

    def roll_back(self, node, snapshot):
        """Kills a node and puts an old copy in place of its folder."""
        self.wipe(node)
        snapshot.rename(self.node_dir(node))


def _managed_clusters(tmp_path_factory):
    clusters = []

    def start(*args, nodes=4, disks=2, cache_mb=64, gateway=False):
        cluster = Cluster(tmp_path_factory.mktemp("cluster") / "cluster")
        clusters.append(cluster)
        sizes = ["--nodes", nodes, "--disks", disks, "--cache-mb", cache_mb]
        cluster.up(*sizes, *([] if gateway else ["--no-gateway"]), *args)
        return cluster

    start.made_clusters = clusters  # For failures.py.
    yield start
    for cluster in clusters:
        cluster.run("down", "--dir", cluster.dir, status=None)
        for log in cluster.dir.glob("*/node.log"):  # Shown if the test failed.
            print(f"--- {log}", *log.read_text(errors="replace").splitlines()[-15:], sep="\n")
        shutil.rmtree(cluster.dir.parent, ignore_errors=True)


def _enter_own_network():
    """Gives this worker a loopback of its own, so that no other takes a stopped node's port. It needs root."""
    clone_newnet, set_flags, up = 0x40000000, 0x8914, 1
    if ctypes.CDLL(None).unshare(clone_newnet) != 0:
        return False
    with socket.socket() as handle:
        fcntl.ioctl(handle, set_flags, struct.pack("16sH22x", b"lo", up))
    return True


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Keeps the tests that share a file's fixtures on one worker, and starts the largest such groups first."""

    def group(item):
        fixtures = item._fixtureinfo.name2fixturedefs.values()
        return item.path.stem if any(found[-1].scope == "module" for found in fixtures) else None

    sizes = collections.Counter(filter(None, map(group, items)))
    items.sort(key=lambda item: -sizes[group(item)])
    for item in filter(group, items):
        item.add_marker(pytest.mark.xdist_group(group(item)))


def pytest_configure(config):
    """Holds the ports of the archived clusters, so that no other test's cluster chooses them."""
    if hasattr(config, "workerinput") and not _enter_own_network():
        return
    for path in (Path(__file__).parent / "data").glob("release-*.tar.xz"):
        with tarfile.open(path) as archive:
            ports = json.load(archive.extractfile("cluster/cluster.json"))["ports"]
        for port in ports:
            holding = socket.socket()
            config.add_cleanup(holding.close)
            holding.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            with contextlib.suppress(OSError):  # Another program listens there, and `up` will move the node.
                holding.bind(("127.0.0.1", port))


@pytest.fixture(scope="session")
def microtome():
    """The program, with no cluster."""
    return Program()


@pytest.fixture
def start_cluster(tmp_path_factory):
    """start_cluster(*up_options, nodes=4, disks=2, cache_mb=64, gateway=False): a test's own Cluster."""
    yield from _managed_clusters(tmp_path_factory)


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory):
    """Like start_cluster, for clusters that last until the end of the file."""
    yield from _managed_clusters(tmp_path_factory)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Four nodes, shared by one file's tests. Do not fault it."""
    return start_module_cluster()


@pytest.fixture
def deployment(tmp_path):
    """A cluster of machines that has yet to be made."""
    from deployment import Deployment  # noqa: PLC0415 - it imports this file

    made = Deployment(tmp_path)
    yield made
    made.close()

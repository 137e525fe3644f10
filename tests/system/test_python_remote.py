"""Python through a gateway that is behind a proxy, far away, busy or frozen, and what both transports share."""

# ruff: noqa: F401, F811 - it imports its fixtures
import base64
import contextlib
import copy
import multiprocessing
import os
import pickle
import signal
import socket
import socketserver
import threading
import time
from pathlib import Path

import numpy as np
import pytest
from conftest import freeze
from test_python import axial, mt
from test_python_transports import (
    NAME,
    client,
    cluster,
    gateway,
    owner,
    remote,
    run_python,
    volume,
)
from web import another_gateway

HOST = "viewer.hospital.test"  # Only the proxy knows where this is.
LOGIN = b"Proxy-Authorization: Basic " + base64.b64encode(b"ann:p@ss")


class Relay(socketserver.ThreadingTCPServer):
    """Passes connections on to one address. The callbacks see each piece on its way, and may delay it."""

    daemon_threads = True

    def __init__(self, target, on_request=len, on_reply=len, tunnels=False):
        super().__init__(("127.0.0.1", 0), None)
        self.target, self.on_request, self.on_reply, self.tunnels = target, on_request, on_reply, tunnels
        self.authority = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, near, _):
        def pump(source, sink, look):
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    look(data)
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)

        if self.tunnels:
            self.on_request(head := near.recv(4096))
            near.sendall(b"HTTP/1.0 200 OK\r\n\r\n" if LOGIN in head else b"HTTP/1.0 407 Who\r\n\r\n")
        with socket.create_connection(self.target) as far:
            threading.Thread(target=pump, args=(far, near, self.on_reply), daemon=True).start()
            pump(near, far, self.on_request)


@pytest.fixture(scope="module")
def secure(cluster, gateway, tmp_path_factory):
    """A gateway with TLS, and the options that connect to it."""
    folder = tmp_path_factory.mktemp("tls")
    made = cluster.json("certificate", "--host", HOST, "--host", "127.0.0.1", "--dir", folder)
    with another_gateway(
        cluster, gateway.token, "--tls-cert", made["cert"], "--tls-key", made["key"]
    ) as other:
        yield other, {"token": gateway.token, "ca_file": made["ca"]}


@pytest.fixture(autouse=True)
def no_proxy_settings(monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)


def test_a_proxy_is_used_and_never_sees_the_token(secure, gateway, volume, monkeypatch):
    other, options = secure
    seen = []
    with Relay(other.address, seen.append, tunnels=True) as proxy:
        monkeypatch.setenv("HTTPS_PROXY", f"http://ann:p%40ss@{proxy.authority}")
        scan = mt.connect(f"https://{HOST}", **options).open(NAME)
        assert np.array_equal(scan, volume)
        assert np.array_equal(scan.slice(**axial(3)), volume[3])
        assert seen[0].startswith(f"CONNECT {HOST}:443 ".encode())
        assert gateway.token.encode() not in b"".join(seen)

        monkeypatch.setenv("HTTPS_PROXY", f"ann:secret@{proxy.authority}")
        with pytest.raises(mt.DeniedError, match="proxy answered with status 407") as refusal:
            mt.connect(other.url, **options)
        assert "secret" not in str(refusal.value)

        seen.clear()
        monkeypatch.setenv("http_proxy", f"http://{proxy.authority}")
        mt.connect(gateway.url, token=gateway.token)
        monkeypatch.setenv("NO_PROXY", ".hospital.test,127.0.0.1")
        mt.connect(other.url, **options)
        assert seen == []


@pytest.mark.timed
def test_a_frozen_gateway_is_told_within_2_s(secure, volume):
    other, options = secure
    scan = mt.connect(other.url, **options).open(NAME)
    freeze(other.pid)
    try:
        for call in scan.slice, lambda: scan[0], lambda: mt.connect(other.url, **options):
            asked_at = time.monotonic()
            with pytest.raises(mt.UnavailableError):
                call()
            assert time.monotonic() - asked_at < 2
    finally:
        os.kill(other.pid, signal.SIGCONT)
    assert np.array_equal(scan[0], volume[0])


def test_a_gateway_that_is_far_and_busy_is_waited_for(gateway, volume):
    with Relay(gateway.address, lambda data: time.sleep(3 if b"/voxels" in data else 0.4)) as line:
        scan = mt.connect(f"http://{line.authority}", token=gateway.token).open(NAME)
        assert np.array_equal(scan[0], volume[0])


@pytest.mark.parametrize(("break_even", "expected"), [(1e7, b"gzip"), (1e3, b"identity")])
def test_gzip_is_asked_for_only_on_a_link_that_is_slower_than_it(
    gateway, volume, monkeypatch, break_even, expected
):
    monkeypatch.setattr("microtome._http._GZIP_BELOW_BYTES_PER_S", break_even)
    seen = []
    with Relay(gateway.address, seen.append, lambda data: time.sleep(len(data) / 2e6)) as line:
        scan = mt.connect(f"http://{line.authority}", token=gateway.token).open(NAME)
        for key in np.s_[:50], 0:
            assert np.array_equal(scan[key], volume[key])
    assert b"Accept-Encoding: " + expected in [each for each in seen if b"/voxels" in each][-1]


def test_a_search_stays_out_of_the_url(owner, gateway, volume):
    owner.ingest("named", volume[:1], replace=True, tags={"patient_name": "Li Wu"})
    seen = []
    with Relay(gateway.address, seen.append) as line:
        remote = mt.connect(f"http://{line.authority}", token=gateway.token)
        assert [info.name for info in remote.list(where={"patient_name": "li wu"})] == ["named"]
    assert not [line for line in b"".join(seen).split(b"\r\n") if b"HTTP/1.1" in line and b"patient" in line]


@pytest.mark.timed
def test_ctrl_c_ends_a_strided_index_on_the_nodes(start_cluster, volume):
    own = start_cluster(nodes=3)
    scan = mt.connect(own.dir).ingest("a", volume)
    own.pause(0, 1, 2)
    asked_at = time.monotonic()
    try:
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.05, os.kill, [os.getpid(), signal.SIGINT]).start()
            scan[::64, ::64]
        assert time.monotonic() - asked_at < 1, "it waited until the nodes were given up"
    finally:
        own.resume(0, 1, 2)


def test_slices_and_exports_work_after_the_main_thread_has_ended(cluster, volume, tmp_path):
    code = f"""
import atexit, microtome
client = microtome.connect(input())
atexit.register(lambda: print(len(list(client.open({NAME!r}).slices([{{}}] * 3)))))
atexit.register(client.export, {NAME!r}, "{tmp_path}/a.nii.gz")"""
    assert int(run_python(code, cluster.status()["gateway"].encode())) == 3
    assert [path.name for path in tmp_path.iterdir()] == ["a.nii.gz"]


def test_a_fork_waits_for_a_thread_that_is_in_the_resolver(secure, volume, monkeypatch):
    """The lock stands for the resolver's own, or for one of OpenSSL's."""
    other, options = secure
    scan, lock, inside, resolve = (
        mt.connect(other.url, **options).open(NAME),
        threading.Lock(),
        threading.Event(),
        socket.getaddrinfo,
    )

    def slow_resolve(*args, **keywords):
        with lock:
            inside.set()
            time.sleep(0.3)
            return resolve(*args, **keywords)

    monkeypatch.setattr(socket, "getaddrinfo", slow_resolve)
    (thread := threading.Thread(target=mt.connect, args=[other.url], kwargs=options)).start()
    inside.wait()
    (child := multiprocessing.get_context("fork").Process(target=scan.slice, daemon=True)).start()
    child.join(30)
    thread.join()
    assert child.exitcode == 0


def test_a_pickle_is_never_of_a_newer_version(owner, client, volume):
    owner.ingest("pickled", volume[:2], replace=True, tags={"patient_name": "Li Wu", "project": "knee"})
    saved = pickle.dumps(client.open("pickled"))
    assert b"Li Wu" not in saved
    assert pickle.loads(saved).info.attributes == {"project": "knee"}
    owner.ingest("pickled", ~volume[:2], replace=True)
    stale = client.open("pickled")
    owner.ingest("pickled", volume[2:4], replace=True)
    for pickled in (lambda: saved, lambda: pickle.dumps(stale)):
        for read in mt.Scan.slice, np.asarray:
            with pytest.raises(mt.ConflictError):
                read(pickle.loads(pickled()))


def test_loaded_scans_share_their_sockets_and_outlive_their_client(owner, client, volume):
    names = [owner.ingest(f"set-{k}", volume[k : k + 1], replace=True).name for k in range(12)]
    scans = pickle.loads(pickle.dumps([client.open(name) for name in names]))
    copied = copy.deepcopy(client.open(NAME))
    client.close()
    assert np.array_equal(copied, volume)
    before = len(list(Path("/proc/self/fd").iterdir()))
    assert np.array_equal([scan[0] for scan in scans], volume[:12])
    assert len(list(Path("/proc/self/fd").iterdir())) < before + len(scans)


def test_a_pickle_of_release_0_4_loads(cluster, volume):
    saved = b"cmicrotome._scan\n_reopen\n" + pickle.dumps((bytes(cluster.dir), NAME, 1, 0), 0)[:-1] + b"R."
    assert np.array_equal(pickle.loads(saved), volume)


def test_a_long_reformat_and_its_rows_are_the_same_on_both_transports(owner, remote, volume):
    turn = np.linspace(0, 9, 2048)
    path = np.stack([75 + 40 * np.cos(turn), 65 + 40 * np.sin(turn), 10 * turn], axis=1)
    far, near = (each.open(NAME).slice(path=path, width=20) for each in (remote, owner))
    assert np.array_equal(far, near)
    assert np.array_equal(far.rows, near.rows)
    assert far.rows.shape == (len(far), 2, 3)


@pytest.mark.parametrize("file", ["a.png", "a.nii", "a.tif", "a.npy"])
def test_a_saved_slice_is_the_commands(cluster, client, volume, tmp_path, file):
    window = {"window": (-1024, 30_000)} if file == "a.png" else {}
    client.open(NAME).save_slice(tmp_path / file, normal=(1, 2, 3), **window)
    cluster("slice", NAME, "--normal", "1,2,3", "--window=-1024,30000", "-o", tmp_path / f"cli-{file}")
    assert (tmp_path / file).read_bytes() == (tmp_path / f"cli-{file}").read_bytes()


def test_a_failed_export_or_save_leaves_the_old_file(owner, client, volume, tmp_path):
    def replace(*_):
        owner.ingest("exported", volume[:3], replace=True)
        client.open("exported")

    def own_failure(*_):
        raise FileExistsError

    replace()
    pinned = client.open("exported", version=client.open("exported").version)
    (path := tmp_path / "a.raw").write_text("old")
    for expected, call in [
        (mt.ConflictError, lambda: client.export("exported", path, progress=replace)),
        (FileExistsError, lambda: client.export("exported", path, progress=own_failure)),
        (mt.ConflictError, lambda: pinned.save_slice(path)),
        (mt.Error, lambda: client.export("exported", tmp_path / "absent/a.raw")),
    ]:
        with pytest.raises(expected):
            call()
        assert [each.read_bytes() for each in tmp_path.iterdir()] == [b"old"]


def test_a_bad_argument_is_an_invalid_error(client, volume, tmp_path):
    scan, path = client.open(NAME), tmp_path / "a.raw"
    for call in [
        lambda: client.open("\ud800"),
        lambda: client.open(".."),
        lambda: client.open(NAME, version="1"),
        lambda: client.list(where="modality=CT"),
        lambda: client.list(where={"a": "\ud800"}),
        lambda: client.export(NAME, path, level=99),
        lambda: client.export(NAME, path, size=(2**32 + 1, 1, 1)),
        lambda: client.export(NAME, path, size=5),
        lambda: client.protect(NAME, version=2**64),
        lambda: client.rename(NAME, None),
        lambda: client.correct(NAME, affine="flat"),
        lambda: client.ingest("new", volume, metadata=True),
        lambda: scan.slice(path=[(1, 2), (3, 4), (5, 6)], width=5),
        lambda: scan.slice(path=[(1, 2, 3), (4, 5)], width=5),
        lambda: scan.slice(pixel=10**5000),
        lambda: scan.slice(in_level=1),
        lambda: scan.slice(like=scan),
        lambda: scan.save_slice(tmp_path / "a.doc"),
        lambda: scan.save_slice(tmp_path / "absent/a.png"),
        lambda: scan.link(expires_s=0),
    ]:
        with pytest.raises(mt.InvalidError):
            call()
    assert list(tmp_path.iterdir()) == []

"""Many users on one gateway: its shared connections, its tile relay, its fairness and the audit log."""

import contextlib
import gzip
import json
import os
import re
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import Program, wait_until
from web import Gateway, another_gateway, query

PLANE = {"origin": [0, 0, 9], "u": [1, 0, 0.1], "v": [0, 1, 0.1], "viewport": [300, 200]}
LARGE = {"origin": [0, 0, 9], "u": [0.2, 0, 0.01], "v": [0, 0.2, 0.01], "viewport": [2048, 2048]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=2, gateway=True)
    for name in ("a", "b"):
        cluster("ingest", "phantom:7", "--name", name, "--dims", "420,420,64")
    return cluster


@pytest.fixture(scope="module")
def gateway(cluster):
    return Gateway.of(cluster)


def new_token(cluster, name, *options):
    return cluster.json("token", "create", name, *options)["token"]


def test_tiles_come_whole_in_large_messages(gateway):
    with gateway.stream(hello={"part_bytes": 65536}) as stream:
        parts = [stream.slice("a", id=7, pane=3, tiles=3, **LARGE)]
        while not parts[-1]["last"]:
            parts.append(stream.receive())
        assert {(part["id"], part["pane"]) for part in parts} == {(7, 3)}
        payloads = [parts[0]["pixels"][parts[0]["cut_bytes"] :]] + [part["pixels"] for part in parts[1:]]
        assert sum(map(len, payloads)) == parts[0]["tile_bytes"] < 2048 * 2048 * 2
        assert min(map(len, payloads[:-1])) >= 65536
        extents = []
        for payload in payloads:
            at = 0
            while at < len(payload):
                extent, size = struct.unpack_from("<II", payload, at)
                extents.append(extent)
                at += 8 + size
            assert at == len(payload)
        assert len(extents) == len(set(extents)) > 100
        outside = stream.slice("a", tiles=3, **{**PLANE, "origin": [0, 0, -500]})
        assert (outside["last"], outside["tile_bytes"]) == (True, 0)
        assert "format 3" in stream.slice("a", tiles=1, **PLANE)["message"]


def test_each_tile_request_ends_once_and_cancelling_returns_its_credit(gateway):
    with gateway.stream() as stream:
        stream.send(type="credit", slices=1)
        for number in range(1, 41):
            stream.send(type="slice", id=number, pane=number % 2, scan="a", tiles=3, **LARGE)
            time.sleep(number % 5 / 200)
            if number % 3:
                stream.send(type="cancel", id=number)
        endings = []
        while len(endings) < 40:
            message = stream.receive()
            if message.get("last"):
                stream.send(type="credit", slices=1)
            if message.get("last") or message.get("error"):
                endings.append((message["id"], message.get("error")))
        assert sorted(number for number, _ in endings) == list(range(1, 41))
        assert {error for _, error in endings} == {None, "superseded"}
        stream.send(type="slice", id=41, scan="a", **PLANE)
        assert stream.receive()["id"] == 41


def test_users_share_threads_and_connections(cluster, gateway):
    def count(kind):
        return len(os.listdir(f"/proc/{fresh.pid}/{kind}"))

    with another_gateway(cluster, gateway.token) as fresh, contextlib.ExitStack() as stack:
        threads, descriptors = count("task"), count("fd")
        expected = gateway.slice("a", **PLANE).body
        streams = [stack.enter_context(fresh.stream()) for _ in range(150)]
        assert all(stream.slice("a", **PLANE)["pixels"] == expected for stream in streams)
        assert count("task") - threads < 50
        assert count("fd") - descriptors < len(streams) + 100


def test_one_users_end_is_nobody_elses(cluster, gateway):
    """The first user's token opens the connections that the others go on using."""
    first = new_token(cluster, "first")
    with another_gateway(cluster, gateway.token) as fresh, fresh.stream() as stream:
        expected = fresh.slice("a", first, **PLANE).body
        brief = new_token(cluster, "brief", "--expires", "4s")
        assert fresh.slice("a", brief, **PLANE, min_version=1).body == expected
        cluster("token", "revoke", "first")

        def both_refused():
            assert stream.slice("a", **PLANE)["pixels"] == expected
            assert fresh.slice("a", **PLANE, min_version=1).body == expected
            return {fresh.slice("a", each, **PLANE, min_version=1).status for each in (first, brief)} == {401}

        wait_until(both_refused)
        for _ in range(30):
            assert fresh.get("/v1/scans", "x" * 4000).status == 401
        assert both_refused()


def test_small_slices_find_room_beside_stalled_and_heavy_ones(cluster, gateway):
    request = (
        f"GET /v1/scans/a/slice?{query(**LARGE)} HTTP/1.1\r\nAuthorization: Bearer {gateway.token}\r\n\r\n"
    )
    expected = gateway.slice("a", **PLANE).body
    with (
        another_gateway(cluster, gateway.token, "--memory-mb", 64) as small,
        contextlib.ExitStack() as stack,
        ThreadPoolExecutor(4) as pool,
    ):
        heavy = [pool.submit(small.slice, "a", **LARGE, accept="image/png") for _ in range(4)]
        for _ in range(12):
            stack.enter_context(socket.create_connection(small.address)).sendall(request.encode())
            assert [small.slice("a", **PLANE).body for _ in range(3)] == [expected] * 3
        assert {each.result().status for each in heavy} <= {200, 429}


def test_negotiation_and_odd_values(cluster, gateway, tmp_path):
    path = f"/v1/scans/a/slice?{query(**PLANE)}"
    for target in (path, path + "&accept=application/x-npy", "/viewer.js"):
        plain, packed = gateway.get(target), gateway.get(target, **{"Accept-Encoding": "br, gzip"})
        assert (plain.headers["Content-Encoding"], packed.headers["Content-Encoding"]) == (None, "gzip")
        assert gzip.decompress(packed.body) == plain.body
        assert len(packed.body) < len(plain.body)
    assert gateway.get(path, **{"Accept-Encoding": "gzip;q=0"}).headers["Content-Encoding"] is None
    assert (
        gateway.get(path, Accept="image/png;q=0, */*").headers["Content-Type"] == "application/octet-stream"
    )
    assert gateway.get(path, Accept="*/*;q=0").status == 406
    assert gateway.get(path, "x" * 12000).status == 401
    np.ones((4, 4, 4), np.float32).tofile(tmp_path / "ones.raw")
    cluster("ingest", tmp_path / "ones.raw", "--name", "ones", "--dims", "4,4,4", "--type", "float32")
    row = {"origin": [3, 0, 0], "u": [1, 0, 0], "v": [0, 1, 0], "viewport": [2, 1], "fill": "nan"}
    assert np.isnan(np.frombuffer(gateway.slice("ones", **row).body, np.float32)).tolist() == [False, True]
    assert gateway.slice("a", **row).status == 400


def test_the_audit_log_says_who_saw_took_and_was_refused(cluster, gateway, tmp_path):
    made = cluster.json("token", "create", "ann", "--prefix", "a", "-o", tmp_path / "ann.json")
    token, ann = made["token"], Program(tmp_path / "ann.json")
    proxy = {"X-Forwarded-For": '192.0.2.7 "x'}
    for _ in range(50):
        assert gateway.get(f"/v1/scans/a/slice?{query(**PLANE)}", token, **proxy).status == 200
    assert gateway.get("/v1/scans/b", token, **proxy).status == 403
    ann("ls")
    ann("export", "a", "-o", tmp_path / "a.raw")
    ann("rm", "a", status=1)
    cluster("token", "revoke", "ann")
    ann("ls", status=1)

    def entries(log):
        found = re.findall(r'audit: (.*); token "(\w*)" from "127.0.0.1"(?: for (.*))?', log.read_text())
        return [(deed, id_, origin and json.loads(origin)) for deed, id_, origin in found if "ann" in deed]

    logs = list(cluster.dir.glob("*/node.log"))
    wait_until(lambda: any("refused entry" in each[0] for log in logs for each in entries(log)))
    assert all(len(entries(log)) == len(set(entries(log))) for log in logs)
    through = '127.0.0.1 forwarding 192.0.2.7 "x'
    assert {
        ('"ann" opened "a" version 1', made["id"], through),
        ('"ann" viewed "a"', made["id"], through),
        ('"ann" was refused "scan.open" of "b"', made["id"], through),
        ('"ann" listed the scans', made["id"], ""),
        ('"ann" copied "a"', made["id"], ""),
        ('"ann" was refused "scan.version" of "a"', made["id"], ""),
        ('"" was refused entry', "", ""),
    } <= {(deed.split(": ")[0], *rest) for log in logs for deed, *rest in entries(log)}


@pytest.mark.timed
def test_every_waiting_request_hears_of_an_outage_in_time(start_cluster):
    """No request waits out the outage afresh after the one before it has."""
    cluster = start_cluster(gateway=True)
    cluster("ingest", "phantom:7", "--name", "a", "--dims", "420,420,64")
    gateway = Gateway.of(cluster)
    with gateway.stream() as stream, ThreadPoolExecutor(200) as pool:
        assert stream.slice("a", **PLANE)["pixels"] == gateway.slice("a", **PLANE).body
        cluster.kill(1, 2, 3)
        start = time.monotonic()
        stream.send(type="credit", slices=1)
        for pane in range(6):
            stream.send(type="slice", pane=pane, scan="a", **PLANE)
        answers = [pool.submit(gateway.slice, "a", **LARGE, min_version=k % 2) for k in range(200)]
        assert {stream.receive()["error"] for _ in range(6)} == {"unavailable"}
        assert {answer.result().status for answer in answers} in ({503}, {429, 503})
        assert time.monotonic() - start < 6  # One after another, the six would take 9 s.


@pytest.mark.timed
def test_an_open_has_only_the_time_that_its_request_has_left(start_cluster):
    cluster = start_cluster(nodes=3, gateway=True)
    cluster("ingest", "phantom:7", "--name", "a", "--dims", "420,420,64")
    gateway = Gateway.of(cluster)
    assert gateway.slice("a", **PLANE).status == 200  # The token is now trusted for a while.
    cluster.pause(0, 1, 2)
    start = time.monotonic()
    try:
        assert gateway.slice("a", **PLANE, waited_ms=1000).status == 503
        assert 1 + time.monotonic() - start < 2
    finally:
        cluster.resume(0, 1, 2)

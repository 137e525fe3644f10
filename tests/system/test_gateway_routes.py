"""What holds for slices holds for boxes, files and Zarr: shares, memory, deadlines, versions and logs."""

import contextlib
import json
import os
import re
import resource
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import numpy_model
import pytest
from conftest import wait_until
from proxies import behind_nginx
from scans import exported, ingest_array
from test_gateway_crowds import MOST_FILES, seeds
from test_gateway_memory import CLIENTS_MB, SANITIZED, memory_mb
from test_python import mt
from web import Gateway, RawStream, another_gateway, query

DIMS = (700, 650, 70)
READS = {
    "voxels": "voxels?version=1&size=9,9,9",
    "bulk": "voxels?version=1&size=9,9,9&bulk=true",
    "export": "export?format=nrrd&size=9,9,9&version=1",
    "zarr": "zarr/1/0/c/0/0/0?",
    "real": "zarr/1/real/0/c/0/0/0?",
    "reformat": "slice?path=1,1,1,8,8,8&width=9&version=1",
}
OTHERS = ["levels?version=1", "link?version=1", "zarr/1/zarr.json?"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=2, gateway=True)
    cluster("ingest", "phantom:7", "--name", "a", "--dims", ",".join(map(str, DIMS)))
    return cluster


@pytest.fixture(scope="module")
def gateway(cluster):
    return Gateway.of(cluster)


def counted(cluster, gateway, metric):
    pages = (
        Gateway(f"http://127.0.0.1:{port + 3}", gateway.token).get("/metrics") for port in seeds(cluster)
    )
    text = "".join(page.body.decode() for page in pages)  # A counter is absent until its first use.
    return sum(map(float, re.findall(rf"\nmicrotome_{metric} (\S+)", text)))


def node_logs(cluster):
    return "".join(log.read_text() for log in cluster.dir.glob("node-*/node.log"))


@pytest.mark.parametrize("route", READS)
def test_the_audit_log_names_whoever_reads_or_is_refused(cluster, gateway, route):
    token = cluster.json("token", "create", route)["token"]
    confined = cluster.json("token", "create", f"no-{route}", "--prefix", "b")["token"]
    path, behind = f"/v1/scans/a/{READS[route]}", {"X-Forwarded-For": "192.0.2.7"}
    assert gateway.get(path, token, **behind).status == 200
    assert gateway.get(path, confined, **behind).status in (401, 403)
    for event in rf'"{route}" (copied|viewed) "a"', rf'"no-{route}" was refused':
        wait_until(lambda event=event: re.search(rf"{event}.*192\.0\.2\.7", node_logs(cluster)), what=event)


def test_no_route_gives_a_version_older_than_the_caller_was_told_of(cluster, gateway):
    store = ("ingest", "phantom:1", "--name", "twice", "--dims", "9,9,9", "--replace")
    cluster(*store)
    paths = [f"/v1/scans/twice/{path}" for path in (*READS.values(), *OTHERS)]
    assert {gateway.get(path).status for path in paths} == {200}
    cluster(*store)
    assert json.loads(gateway.get("/v1/scans/twice").body)["version"] == 2
    assert [gateway.get(path).status for path in paths] == [422 if "zarr" in path else 409 for path in paths]


@pytest.mark.timed
def test_every_route_tells_of_an_outage_within_the_time_that_is_left(start_cluster):
    cluster = start_cluster(nodes=3, gateway=True)
    cluster("ingest", "phantom:7", "--name", "a", "--dims", "64,64,64")
    gateway = Gateway.of(cluster)
    paths = [f"/v1/scans/a/{path}&waited_ms=700" for path in (*READS.values(), *OTHERS)]
    with ThreadPoolExecutor(len(paths)) as pool:
        assert {answer.status for answer in pool.map(gateway.get, paths)} == {200}
        cluster.pause(0, 1, 2)
        try:
            time.sleep(0.7)  # The wait that the requests declare.
            start = time.monotonic()
            assert {answer.status for answer in pool.map(gateway.get, paths)} == {503}
            assert 0.7 + time.monotonic() - start < 2
        finally:
            cluster.resume(0, 1, 2)


@pytest.mark.skipif(MOST_FILES < 6000, reason="too few descriptors")
def test_links_gain_their_maker_no_larger_share(cluster, gateway):
    resource.setrlimit(resource.RLIMIT_NOFILE, (MOST_FILES, MOST_FILES))
    maker = cluster.json("token", "create", "maker")["token"]
    links = [gateway.get(f"/v1/scans/a/link?expires_s={1000 * k}", maker) for k in range(1, 12)]
    with another_gateway(cluster, gateway.token) as own, contextlib.ExitStack() as stack:
        greetings = []
        for _ in range(470):
            streams = [stack.enter_context(RawStream(own)) for _ in links]
            for stream, link in zip(streams, links, strict=True):
                stream.send(type="hello", token=json.loads(link.body)["token"])
            greetings += [stream.receive()["type"] for stream in streams]
        assert greetings.count("ready") == 5120
        with own.stream() as stream:
            assert stream.greeting == {"type": "ready"}


def test_zarr_and_exports_leave_the_nodes_caches_to_viewers(start_cluster):
    cluster = start_cluster(nodes=2, gateway=True)  # A shared one may still be reading for an earlier slice.
    cluster("ingest", "phantom:7", "--name", "a", "--dims", "64,64,64")
    gateway = Gateway.of(cluster)
    for route in "zarr", "real", "export", "bulk", "reformat":
        assert gateway.get(f"/v1/scans/a/{READS[route]}").status == 200
        assert (counted(cluster, gateway, "cache_misses_total") > 0) == (route == "reformat")


@pytest.mark.parametrize("budget_mb", [16, 100, 4096])
def test_a_download_is_the_commands_file_in_any_memory(cluster, gateway, budget_mb):
    volume = np.frombuffer(exported(cluster, "a"), "u2").reshape(DIMS[::-1])
    with another_gateway(cluster, gateway.token, "--memory-mb", budget_mb) as own:
        assert own.get("/v1/scans/a/export?format=raw").body == volume.tobytes()
        part = own.get("/v1/scans/a/export?format=raw&start=3,30,29&size=690,611,35")
        assert part.body == volume[29:64, 30:641, 3:693].tobytes()


def test_a_download_of_planes_larger_than_the_memory_has_real_values(cluster, gateway, tmp_path):
    volume = numpy_model.noise("int16", 1, (3000, 1100, 2))
    with mt.connect(cluster.dir) as client:
        client.ingest("wide", volume, slope=0.5, intercept=-7)
    cluster("export", "wide", "-o", tmp_path / "wide.nrrd")
    with another_gateway(cluster, gateway.token, "--memory-mb", 16) as own:
        assert own.get("/v1/scans/wide/export?format=nrrd").body == (tmp_path / "wide.nrrd").read_bytes()


@pytest.mark.skipif(SANITIZED, reason="sanitizers keep freed memory")
def test_unread_downloads_stay_within_the_budget_and_keep_no_slice_out(cluster, gateway):
    token = cluster.json("token", "create", "hoarder")["token"]
    request = f"GET /v1/scans/a/export?format=raw HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n"
    plane = {"origin": [0, 0, 9], "u": [0.1, 0, 0], "v": [0, 0.1, 0]}
    with another_gateway(cluster, gateway.token, "--memory-mb", 64) as own, contextlib.ExitStack() as stack:
        assert own.slice("a", **plane, viewport=[1, 1]).status == 200
        before = memory_mb(own.pid, "VmRSS")
        for _ in range(12):
            link = stack.enter_context(socket.create_connection(own.address, timeout=30))
            link.sendall(request.encode())
            assert link.recv(12) == b"HTTP/1.1 200"
        assert own.slice("a", **plane, viewport=[2048, 2048]).status == 200
        assert memory_mb(own.pid, "VmHWM") - before < 64 + CLIENTS_MB


def test_parameters_may_come_in_a_form(gateway):
    path = np.linspace((5, 5, 5), (600, 500, 60), 2048) + 1 / 3
    answer = gateway.post("/v1/scans/a/slice?rows=true", query(path=path.ravel().tolist(), width=9))
    width, height = map(int, answer.headers["Microtome-Size"].split(","))
    origins, steps = np.frombuffer(answer.body[2 * width * height :]).reshape(height, 2, 3).swapaxes(0, 1)
    assert np.allclose((origins + steps * (width - 1) / 2)[[0, -1]], path[[0, -1]], atol=1)
    refusals = {"limit=1&limit=2": 400, "a=%zz": 400, "a&" * 9999: 400, "a" * 300_000: 413}
    assert [gateway.post("/v1/scans", form).status for form in refusals] == list(refusals.values())


def test_the_manuals_nginx_logs_no_link_name_or_search(cluster):
    ingest_array(cluster, "doe-jane", np.ones((2, 2, 2), "u1"))
    with behind_nginx(cluster) as proxy:
        link = json.loads(proxy.get("/v1/scans/doe-jane/link").body)
        assert link["url"] == proxy.url[:-1] + link["path"]
        assert proxy.get(link["path"] + "zarr.json").status == 200
        assert proxy.get("/v1/scans?where=patient_name%3Ddoe").status == 200
        assert (
            proxy.post("/v1/scans/doe-jane", "&" * 200_000).status == 200
        )  # nginx might spool it, and say so.

        def logged():
            return "".join(log.read_text() for log in cluster.dir.with_name("nginx").glob("*.log"))

        wait_until(lambda: logged().count("127.0.0.1") >= 4)
    assert "doe" not in logged()
    assert link["token"] not in logged()


def test_a_certificate_on_a_hung_disk_keeps_nobody_out(cluster, gateway, tmp_path):
    made = cluster.json("certificate", "--host", "127.0.0.1", "--dir", tmp_path)
    options = "--tls-cert", made["cert"], "--tls-key", made["key"]
    with another_gateway(
        cluster, gateway.token, *options, tls=ssl.create_default_context(cafile=made["ca"])
    ) as own:
        os.mkfifo(tmp_path / "pipe")  # Opening it waits for a writer.
        (tmp_path / "pipe").replace(made["cert"])
        assert [own.get("/healthz").status for _ in range(3)] == [200] * 3


def test_connections_that_a_link_opened_serve_others_after_it_has_ended(cluster, gateway):
    maker = cluster.json("token", "create", "first")["token"]
    chunk = json.loads(gateway.get("/v1/scans/a/link", maker).body)["path"] + "0/c/0/0/0"
    ingest_array(cluster, "unlinked", np.ones((2, 2, 2), "u1"))
    with another_gateway(cluster, gateway.token) as own:
        assert own.get(chunk).status == 200
        cluster("token", "revoke", "first")
        wait_until(lambda: own.get(chunk).status == 401)
        assert own.get("/v1/scans/unlinked/export?format=raw").body == b"\1" * 8
        assert own.get("/v1/scans").status == 200

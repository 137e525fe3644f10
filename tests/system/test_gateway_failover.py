"""Python and HTTP behind the manual's nginx, when a gateway freezes or loses the nodes."""

import contextlib
import filecmp
import http.server
import json
import os
import signal
import time
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
from conftest import freeze, wait_until
from protocol import call
from proxies import balanced_gateway, behind_nginx, nginx_folder
from test_python import mt
from web import Gateway, another_gateway


@pytest.fixture
def site(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, gateway=True)
    cluster("ingest", "phantom:1", "--name", "ct", "--dims", "20,20,20")
    return cluster


def connect(site, proxy):
    return mt.connect(proxy.url, token=proxy.token, ca_file=site.dir.with_name("nginx") / "ca.pem")


@pytest.fixture(autouse=True)
def _no_forward_proxy(monkeypatch):
    monkeypatch.setenv("no_proxy", "*")


@pytest.mark.timed
def test_the_proxys_handshakes_are_no_sign_of_a_frozen_gateway(site, monkeypatch):
    with another_gateway(site, Gateway.of(site).token) as gateway:
        monkeypatch.setattr(Gateway, "of", lambda _: gateway)
        with ThreadPoolExecutor(8) as pool, behind_nginx(site) as proxy:
            scan = connect(site, proxy).open("ct")
            freeze(gateway.pid)
            first = pool.submit(scan.slice)
            for _ in range(3):
                time.sleep(0.5)
                pool.submit(scan.slice)
            assert isinstance(first.exception(0.5), mt.UnavailableError)


@contextlib.contextmanager
def two_gateways(site):
    """Yields them, the proxy, a client and its scan. Those took two requests, so the first has the next turn."""
    folder = nginx_folder(site)
    with contextlib.ExitStack() as stack:
        gateways = [stack.enter_context(balanced_gateway(site, folder)) for _ in range(2)]
        proxy = stack.enter_context(behind_nginx(site, gateways))
        client = connect(site, proxy)
        yield gateways, proxy, client, client.open("ct")


def slow_down(site, latency_ms):
    for node in range(2):
        call(site, node, "cache.drop", {})
        call(site, node, "disk.throttle", {"disk": 0, "latency_ms": latency_ms})


@contextlib.contextmanager
def frozen_during(site, request):
    """Yields the outcome of request(proxy, client, scan), whose gateway has frozen since it took that."""
    with ThreadPoolExecutor() as pool, two_gateways(site) as (gateways, proxy, client, scan):
        slow_down(site, 600)
        outcome = pool.submit(request, proxy, client, scan)
        time.sleep(0.3)
        freeze(gateways[0].pid)
        yield outcome


def body_of(answer):
    assert answer.status == 200, answer.body
    return answer.body


REQUESTS = {
    "python": lambda _proxy, _client, scan: scan.slice(),
    "http": lambda proxy, *_: body_of(proxy.slice("ct")),
    "post": lambda proxy, *_: body_of(proxy.post("/v1/scans/ct/export", "format=raw")),
    "statistics": lambda proxy, *_: body_of(proxy.get("/v1/scans/ct/stats")),
}


@pytest.mark.timed
@pytest.mark.parametrize("client", REQUESTS)
def test_a_request_whose_gateway_freezes_goes_on_through_another(site, client):
    with frozen_during(site, REQUESTS[client]) as outcome:
        assert len(outcome.result(3)) > 0


@pytest.mark.timed
def test_slow_answers_on_every_gateway_fail_no_request(site):
    folder = nginx_folder(site)
    with ThreadPoolExecutor(8) as pool, contextlib.ExitStack() as stack:
        gateways = [stack.enter_context(balanced_gateway(site, folder)) for _ in range(2)]
        proxy = stack.enter_context(behind_nginx(site, gateways))
        scan = connect(site, proxy).open("ct")
        long_path = [(x, 10, 10) for x in np.linspace(1, 18, 1500)]  # It goes as a POST.
        expected = proxy.slice("ct").body, scan.slice(path=long_path, width=9)
        for node in range(2):
            call(site, node, "cache.drop", {})
            call(site, node, "disk.throttle", {"disk": 0, "latency_ms": 3000})
        slices = [pool.submit(proxy.slice, "ct") for _ in range(4)]
        reformat = pool.submit(scan.slice, path=long_path, width=9)
        while not reformat.done():
            assert proxy.get("/v1/scans/ct").status == 200
        assert {each.result().body for each in slices} == {expected[0]}
        assert np.array_equal(reformat.result(), expected[1])


def test_a_gateway_that_reaches_no_node_asks_to_be_passed_over(site):
    gateway = Gateway.of(site)
    assert gateway.slice("ct").status == 200

    def health():
        return gateway.get("/healthz", **{"Microtome-Failover": "1"}).status

    assert health() == 200
    site.pause(0, 1)
    try:
        wait_until(lambda: health() == 502, 10)
        assert gateway.get("/healthz").status == 200
    finally:
        site.resume(0, 1)
    wait_until(lambda: health() == 200)


def test_a_gateway_that_loses_the_nodes_ends_the_websockets_that_a_proxy_can_move(site):
    gateway = Gateway.of(site)
    pixel = {"origin": [-2, -2, -2], "u": [1, 0, 0], "v": [0, 1, 0], "viewport": [1, 1]}
    with gateway.stream(extra_headers={"Microtome-Failover": "1"}) as movable, gateway.stream() as plain:
        assert "pixels" in movable.slice("ct", **pixel)
        site.pause(0, 1)
        try:
            answer = movable.receive(10)
            assert (answer["error"], "id" in answer) == ("unavailable", False)
            plain.send(type="ping")
            assert plain.receive() == {"type": "pong"}
        finally:
            site.resume(0, 1)


def test_a_request_whose_gateway_has_just_lost_the_nodes_goes_on_through_another(site, start_cluster):
    lost = start_cluster(nodes=2, disks=1, gateway=True)  # Its gateway stands for one that is cut off.
    folder = nginx_folder(site)
    with contextlib.ExitStack() as stack:
        gateways = [stack.enter_context(balanced_gateway(each, folder)) for each in (lost, site)]
        proxy = stack.enter_context(behind_nginx(site, gateways))
        own_token = Gateway.of(lost).token
        assert {proxy.get("/v1/token", own_token).status for _ in range(2)} == {200, 401}
        lost.pause(0, 1)
        stack.callback(lost.resume, 0, 1)
        connect(site, proxy).open("ct")


@pytest.mark.parametrize("fault", ["outage", "no gateway", "frozen gateways"])
def test_a_page_can_read_the_error_for_a_chunk_behind_nginx(site, fault):
    """Neuroglancer shows zeros for a chunk whose answer the browser withholds, and retries only some statuses."""
    folder, origin = nginx_folder(site), "http://localhost:1"
    with contextlib.ExitStack() as stack:
        gateways = [stack.enter_context(balanced_gateway(site, folder)) for _ in range(2)]
        proxy = stack.enter_context(behind_nginx(site, gateways))
        chunk = urlsplit(connect(site, proxy).open("ct").link()).path + "0/c/0/0/0"
        if fault == "outage":
            site.kill_all()
            wait_until(lambda: proxy.get("/healthz").status != 200)
        elif fault == "frozen gateways":  # The request fails only when it is repeated.
            freeze(*(gateway.pid for gateway in gateways))
        else:
            for gateway in gateways:
                os.kill(gateway.pid, signal.SIGKILL)
        for answer in (proxy.get(chunk, Origin=origin) for _ in range(3)):
            assert answer.status == 503
            assert answer.headers["Access-Control-Allow-Origin"] in ("*", origin)
            assert json.loads(answer.body)["error"] == "unavailable"


def test_a_busy_gateway_is_awaited_for_a_minute(monkeypatch):
    clock = [0]

    class Busy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):  # noqa: N802
            clock[0] += 55
            self.send_response(429 if clock[0] < 60 else 200)
            self.end_headers()
            self.wfile.write(b'{"ok": true, "error": "overloaded", "message": ""}')

    fake_time = types.SimpleNamespace(monotonic=lambda: clock[0], sleep=lambda _: None)
    monkeypatch.setattr("microtome._http.time", fake_time)
    with http.server.HTTPServer(("127.0.0.1", 0), Busy) as server, ThreadPoolExecutor() as pool:
        pool.submit(server.serve_forever)
        try:
            mt.connect(f"http://127.0.0.1:{server.server_port}", token="any")
        finally:
            server.shutdown()
    assert clock[0] > 60


@pytest.mark.timed
def test_statistics_whose_gateway_freezes_go_on_through_another(site):
    with frozen_during(site, lambda _proxy, client, _scan: client.stats("ct")) as outcome:
        assert outcome.result(3)["voxels"] == 20**3


def serving(gateways):
    """The only one to which nginx has a connection. A client's probe may hold another for a moment."""

    def only():
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        peers = {row[2] for row in rows if row[3] == "01"}
        busy = [each for each in gateways if f"0100007F:{each.address[1]:04X}" in peers]
        return len(busy) == 1 and busy[0]

    return wait_until(only, timeout=0.7, what="one busy gateway")


@pytest.mark.timed
@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_long_statistics_outlast_their_gateway(site, fault):
    with ThreadPoolExecutor() as pool, two_gateways(site) as (gateways, _, client, _):
        slow_down(site, 3500)
        outcome = pool.submit(client.stats, "ct")
        time.sleep(2.5)  # Past the time at which nginx or Python would have repeated a silent request.
        os.kill(serving(gateways).pid, fault)
        slow_down(site, 0)
        assert outcome.result(3)["voxels"] == 20**3


@pytest.mark.timed
@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="nginx waits patiently for its repeat")
def test_a_plain_request_whose_gateway_freezes_during_the_repeat_goes_on_through_another(site):
    with ThreadPoolExecutor() as pool, two_gateways(site) as (gateways, proxy, _, _):
        slow_down(site, 4000)
        outcome = pool.submit(proxy.get, "/v1/scans/ct/stats")
        time.sleep(2.8)
        freeze(serving(gateways).pid)
        assert outcome.result(3).status == 200


@pytest.mark.timed
def test_a_repeat_is_not_refused_for_the_try_that_it_replaces(site):
    """A gateway takes four statistics of one token at once."""
    with ThreadPoolExecutor(4) as pool, contextlib.ExitStack() as stack:
        gateway = stack.enter_context(balanced_gateway(site, nginx_folder(site)))
        proxy = stack.enter_context(behind_nginx(site, [gateway, gateway]))
        slow_down(site, 3000)
        for answer in pool.map(proxy.get, ["/v1/scans/ct/stats"] * 4):
            assert answer.status == 200, answer.body


def test_an_error_that_follows_signs_of_life_keeps_its_kind(site):
    mt.connect(site.dir).ingest("halves", np.ones((20, 20, 20), "u1"), slope=0.5)
    with two_gateways(site) as (_, proxy, client, _):
        slow_down(site, 1000)
        with pytest.raises(mt.InvalidError, match="the scaling of"):  # That shows only at the end.
            client.stats("ct", labels="halves")
        slow_down(site, 1000)
        answer = proxy.get("/v1/scans/ct/stats", **{"Microtome-Pulse": "1"})
        assert answer.headers["Content-Type"] == "message/http"
        assert answer.body.lstrip(b"\n").startswith(b"HTTP/1.1 200 OK\r\n")


@pytest.mark.timed
@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_a_download_outlasts_its_gateway(site, tmp_path, fault):
    site("ingest", "phantom:2", "--name", "large", "--dims", "512,512,96")
    times = []
    with two_gateways(site) as (gateways, _, client, _):

        def note(*_):
            if not times:
                os.kill(serving(gateways).pid, fault)
            times.append(time.monotonic())

        client.export("large", tmp_path / "out.nii", progress=note)
    site("export", "large", "-o", tmp_path / "direct.nii")
    assert filecmp.cmp(tmp_path / "out.nii", tmp_path / "direct.nii", shallow=False)
    assert max(np.diff(times)) < 3


def test_a_download_outlasts_a_pause_of_its_reader_and_of_the_disks(site):
    site(
        "ingest", "phantom:2", "--name", "large", "--dims", "512,512,250"
    )  # More than a gateway reads ahead.
    with (
        ThreadPoolExecutor() as pool,
        two_gateways(site) as (_, proxy, _, _),
        contextlib.closing(proxy.connect()) as paused,
    ):
        paused.request(
            "GET", "/v1/scans/large/export?format=raw", headers={"Authorization": f"Bearer {proxy.token}"}
        )
        waiting = paused.getresponse()
        time.sleep(2.5)
        slow_down(site, 3500)
        body = pool.submit(waiting.read)
        time.sleep(3)
        slow_down(site, 0)
        assert body.result(30) == Gateway.of(site).get("/v1/scans/large/export?format=raw").body


def test_a_download_that_goes_on_at_the_edge_of_a_slab_outlasts_slow_disks(site):
    """It skips the eight slabs that a gateway reads at once, so it has no byte at hand while the disks are slow."""
    voxels = np.arange(290 * 16, dtype="u2").reshape(290, 4, 4)
    mt.connect(site.dir).ingest("tall", voxels)
    with ThreadPoolExecutor() as pool, two_gateways(site) as (_, proxy, _, _):
        slow_down(site, 800)
        answer = pool.submit(
            proxy.get, f"/v1/scans/tall/export?format=raw&version=1&skip={voxels[:248].nbytes}"
        )
        time.sleep(0.4)
        slow_down(site, 3000)
        time.sleep(2.8)
        slow_down(site, 0)
        assert body_of(answer.result(30)) == voxels[248:].tobytes()


def test_a_download_can_begin_at_any_byte_of_one_version(site):
    gateway, path = Gateway.of(site), "/v1/scans/ct/export?format=nii"
    whole = gateway.get(path).body
    for skip in (1, 352, 353, 352 + 800, len(whole) - 1):
        assert (
            gateway.get(f"{path}&version=1&skip={skip}", **{"Microtome-Failover": "1"}).body == whole[skip:]
        )
    assert gateway.get(f"{path}&version=1&skip={len(whole)}").status == 400
    assert gateway.get(f"{path}&skip=1").status == 400


def test_a_download_cannot_go_on_by_range_into_another_version(site):
    """After a break wget asks for a range, and cuts it out of a whole answer itself."""
    gateway, path = Gateway.of(site), "/v1/scans/ct/export?format=raw"
    assert gateway.get(path, Range="bytes=100-").body == body_of(gateway.get(path))
    site("ingest", "phantom:2", "--name", "ct", "--dims", "20,20,20", "--replace")
    whole = body_of(gateway.get(f"{path}&version=2"))
    assert gateway.get(path, Range="bytes=100-").status == 400
    assert gateway.get(f"{path}&version=1", Range="bytes=100-").status == 409
    assert gateway.get(f"{path}&version=2", Range="bytes=100-").body == whole
    assert gateway.get(path, Range="bytes=0-").body == whole


def test_a_slice_or_listing_cannot_go_on_by_range_into_another_answer(site):
    gateway = Gateway.of(site)

    def resumed(path):
        return gateway.get(f"/v1/scans{path}", Range="bytes=100-").status

    for name in ("mr", "pet"):
        site("ingest", "phantom:2", "--name", name, "--dims", "20,20,20", "--spacing", "1,1,1")
    assert [resumed(path) for path in ("/mr/slice", "/pet/slice?like=mr")] == [200, 200]
    site("set", "mr", "--spacing", "2,2,2")
    for path in (
        "/mr/slice",
        "/mr/slice?min_version=2",
        "/pet/slice?version=1&like=mr",
        "",
        "/mr",
        "/mr/stats",
    ):
        assert resumed(path) == 400, path
        assert gateway.get(f"/v1/scans{path}", Range="bytes=0-").status == 200
    for path in ("/mr/slice?version=2", "/mr/voxels?version=2&size=9,9,9", "/mr/zarr/2/0/c/0/0/0"):
        assert resumed(path) == 200, path


def test_a_gateway_that_has_never_reached_a_node_is_passed_over(site):
    token = Gateway.of(site).token
    site.pause(0, 1)
    try:
        with another_gateway(site, token) as gateway:
            assert gateway.get("/v1/token", **{"Microtome-Failover": "1"}).status == 502
    finally:
        site.resume(0, 1)


@pytest.mark.timed
@pytest.mark.parametrize("path", ["slice", "stats"])
def test_an_outage_is_told_in_time_though_each_gateway_is_asked(site, path):
    with two_gateways(site) as (_, proxy, _, _):
        site.pause(0, 1)
        try:
            began = time.monotonic()
            assert proxy.get(f"/v1/scans/ct/{path}").status == 503
            assert time.monotonic() - began < 2
        finally:
            site.resume(0, 1)


@pytest.mark.parametrize(("body_s", "handshake_s", "repeats"), [(0, 0, True), (8, 0, False), (0, 1.5, False)])
def test_silence_that_the_link_explains_is_no_reason_to_ask_again(body_s, handshake_s, repeats):
    link = mt._http.Http("http://127.0.0.1:1", None)
    link._throughput.add(1 << 20, body_s)
    mt._http._Watch(link, None, False, None).shook_hands(handshake_s)
    hedge = mt._http._Hedge(lambda _cancelled: None, link._link_ticks)
    hedge.tick(round(2.5 / mt._http.TICK_S))
    assert (hedge._task is not None) == repeats

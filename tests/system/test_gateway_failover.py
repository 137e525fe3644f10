"""Python and HTTP behind the manual's nginx, when a gateway freezes or loses the nodes."""

import contextlib
import http.server
import json
import os
import signal
import time
import types
from concurrent.futures import ThreadPoolExecutor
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
def frozen_during(site, request):
    """Yields the outcome of request(proxy, client, scan), whose gateway has frozen since it took that."""
    folder = nginx_folder(site)
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        gateways = [stack.enter_context(balanced_gateway(site, folder)) for _ in range(2)]
        proxy = stack.enter_context(behind_nginx(site, gateways))
        client = connect(site, proxy)
        scan = client.open("ct")  # Two requests, so the first gateway has the next turn.
        for node in range(2):
            call(site, node, "cache.drop", {})
            call(site, node, "disk.throttle", {"disk": 0, "latency_ms": 600})
        outcome = pool.submit(request, proxy, client, scan)
        time.sleep(0.3)
        freeze(gateways[0].pid)
        yield outcome


REQUESTS = {
    "python": lambda _proxy, _client, scan: scan.slice(),
    "http": lambda proxy, *_: proxy.slice("ct").body,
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


@pytest.mark.xfail(
    strict=True,
    raises=mt.UnavailableError,
    reason="a gateway fails a request before it knows that it is cut off",
)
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

    monkeypatch.setattr("microtome._http.time", types.SimpleNamespace(monotonic=lambda: clock[0]))
    with http.server.HTTPServer(("127.0.0.1", 0), Busy) as server, ThreadPoolExecutor() as pool:
        pool.submit(server.serve_forever)
        try:
            mt.connect(f"http://127.0.0.1:{server.server_port}", token="any")
        finally:
            server.shutdown()
    assert clock[0] > 60


@pytest.mark.timed
@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="nginx cannot tell a frozen gateway from long work"
)
def test_statistics_whose_gateway_freezes_go_on_through_another(site):
    with frozen_during(site, lambda _proxy, client, _scan: client.stats("ct")) as outcome:
        assert outcome.result(3).voxels > 0


@pytest.mark.parametrize(("body_s", "handshake_s", "repeats"), [(0, 0, True), (8, 0, False), (0, 1.5, False)])
def test_silence_that_the_link_explains_is_no_reason_to_ask_again(body_s, handshake_s, repeats):
    link = mt._http.Http("http://127.0.0.1:1", None)
    link._throughput.add(1 << 20, body_s)
    mt._http._Watch(link, None, False, None).shook_hands(handshake_s)
    hedge = mt._http._Hedge(lambda _cancelled: None, link._link_ticks)
    hedge.tick(round(2.5 / mt._http.TICK_S))
    assert (hedge._task is not None) == repeats

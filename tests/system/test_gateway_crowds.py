"""Many connections to one gateway: those that rest, and those whose callers have left."""

import asyncio
import contextlib
import json
import re
import resource
import select
import socket
import threading
import time

import pytest
from conftest import Program, wait_until
from web import Gateway, RawStream, another_gateway, query

PLANE = {"origin": [0, 0, 9], "u": [1, 0, 0], "v": [0, 1, 0], "viewport": [8, 8]}
MOST_CONNECTIONS = 8192
MOST_FILES = resource.getrlimit(resource.RLIMIT_NOFILE)[1]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (MOST_FILES, MOST_FILES))
    cluster = start_module_cluster(nodes=2, gateway=True)
    cluster("ingest", "phantom:7", "--name", "a", "--dims", "256,256,128")
    return cluster


def seeds(cluster):
    return [
        int(seed.split(":")[1]) for seed in json.loads((cluster.dir / "client.json").read_text())["seeds"]
    ]


@contextlib.contextmanager
def far_from(port, delay_s):
    """Yields a port that leads to that one, and holds back each of its answers."""
    loop, writers, serving = asyncio.new_event_loop(), [], []

    async def relay(reader, writer, delay):
        writers.append(writer)
        with contextlib.suppress(ConnectionResetError, BrokenPipeError):  # A reset, met by a read or a write.
            while data := await reader.read(1 << 16):
                loop.call_later(delay, writer.write, data)

    async def serve(reader, writer):
        serving.append(asyncio.current_task())
        answers, asks = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(relay(reader, asks, 0), relay(answers, writer, delay_s))

    server = loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", 0))
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield server.sockets[0].getsockname()[1]
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        for each in (server, *writers):
            each.close()
        loop.run_until_complete(
            asyncio.gather(*serving, *asyncio.all_tasks(loop), loop.create_task(asyncio.sleep(0)))
        )
        loop.close()


@pytest.mark.timed
def test_resting_websockets_far_from_the_nodes_delay_no_token_check(cluster, tmp_path):
    token, doomed = (cluster.json("token", "create", name)["token"] for name in ("resting", "doomed"))
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(far_from(seeds(cluster)[0], 0.04))
        (tmp_path / "far.json").write_text(json.dumps({"format": 1, "seeds": [f"127.0.0.1:{port}"]}))
        gateway = stack.enter_context(another_gateway(Program(tmp_path / "far.json"), token))
        streams = [stack.enter_context(RawStream(gateway)) for _ in range(800)]
        for k, stream in enumerate(streams):
            stream.send(type="hello", token=token if k else doomed)
        assert {stream.receive()["type"] for stream in streams} == {"ready"}
        time.sleep(2)
        assert gateway.slice("a", **PLANE).status == 200
        cluster("token", "revoke", "doomed")
        revoked = time.monotonic()
        assert streams[0].receive()["error"] == "denied"
        assert time.monotonic() - revoked < 3


@pytest.mark.skipif(MOST_FILES < MOST_CONNECTIONS + 1000, reason="too few descriptors")
def test_one_tokens_idle_connections_keep_nobody_out(cluster):
    def ask(links, token):
        for link in links:
            link.request("GET", "/v1/scans/a?unknown=1", headers={"Authorization": f"Bearer {token}"})
        for link in links:
            with link.getresponse() as answer:
                assert json.load(answer)["error"] == "invalid"
        return time.monotonic()

    flood = cluster.json("token", "create", "flood")["token"]
    with another_gateway(cluster, Gateway.of(cluster).token) as gateway, contextlib.ExitStack() as stack:
        oldest, *links = (
            stack.enter_context(contextlib.closing(gateway.connect())) for _ in range(MOST_CONNECTIONS)
        )
        idle_since = ask([oldest], gateway.token)
        for first in range(0, len(links), 64):
            ask(links[first : first + 64], flood)
            if time.monotonic() - idle_since > 60:  # After 75 s the gateway would rightly close it.
                idle_since = ask([oldest], gateway.token)
        assert gateway.slice("a", **PLANE).status == 200
        ask([oldest], gateway.token)
        closed = select.poll()
        for link in links:
            closed.register(link.sock, select.POLLIN)
        assert closed.poll(10_000), "one of the flood's must have made room"


def test_slices_stop_when_their_callers_have_left(cluster):
    gateway, callers = Gateway.of(cluster), 300
    slab = {"origin": [0, 0, 64], "u": [0.5, 0, 0.01], "v": [0, 0.5, 0.01], "viewport": [512, 512]}
    path = "/v1/scans/a/slice?" + query(**slab, slab="max", samples=400, w=[0, 0, 0.3], min_version=1)

    def tiles_cut():
        nodes = (Gateway(f"http://127.0.0.1:{port + 3}", gateway.token) for port in seeds(cluster))
        return sum(
            float(re.search(rb"\nmicrotome_tiles_total (\S+)", n.get("/metrics").body)[1]) for n in nodes
        )

    def at_rest():
        before = tiles_cut()
        time.sleep(0.5)
        return tiles_cut() == before

    start = tiles_cut()
    assert gateway.get(path).status == 200
    each = tiles_cut() - start
    for _ in range(callers):
        with socket.create_connection(gateway.address) as link:
            link.sendall(f"GET {path} HTTP/1.1\r\nAuthorization: Bearer {gateway.token}\r\n\r\n".encode())
    wait_until(at_rest, timeout=100)
    assert tiles_cut() - start < each * callers / 2


@contextlib.contextmanager
def far_gateway(cluster, folder, token):
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(far_from(port, 0.1)) for port in seeds(cluster)]
        far = {"format": 1, "seeds": [f"127.0.0.1:{port}" for port in ports]}
        (folder / "far.json").write_text(json.dumps(far))
        yield stack.enter_context(another_gateway(Program(folder / "far.json"), token))


@pytest.mark.timed
@pytest.mark.skipif(MOST_FILES < 4096, reason="it needs a descriptor for each request")
def test_a_rush_of_requests_shares_its_opens(cluster, tmp_path):
    """One by one, on the gateway's 32 threads, these opens would take over 3 s."""
    token = cluster.json("token", "create", "rushing")["token"]
    request = f"GET /v1/scans/a HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
    with far_gateway(cluster, tmp_path, token) as gateway, contextlib.ExitStack() as stack:
        links = [stack.enter_context(socket.create_connection(gateway.address, 20)) for _ in range(1000)]
        for link in links:
            link.sendall(request)
        assert {link.recv(12) for link in links} == {b"HTTP/1.1 200"}


@pytest.mark.timed
@pytest.mark.skipif(MOST_FILES < 4096, reason="it needs a descriptor for each request")
def test_opens_that_queue_behind_others_get_the_catalogs_answer(cluster, tmp_path):
    """No two share a name, so they take over 3 s."""
    token = cluster.json("token", "create", "queueing")["token"]
    with far_gateway(cluster, tmp_path, token) as gateway, contextlib.ExitStack() as stack:
        links = [stack.enter_context(socket.create_connection(gateway.address, 30)) for _ in range(500)]
        streams = [stack.enter_context(RawStream(gateway)) for _ in range(500)]
        for stream in streams:
            stream.settimeout(30)
            stream.send(type="hello", token=token)
        assert {stream.receive()["type"] for stream in streams} == {"ready"}
        for k, (link, stream) in enumerate(zip(links, streams, strict=True)):
            link.sendall(f"GET /v1/scans/b{k} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
            stream.send(type="credit", slices=1)
            stream.send(type="slice", scan=f"c{k}", **PLANE)
        answers = {link.recv(12) for link in links}, {stream.receive()["error"] for stream in streams}
        assert answers == ({b"HTTP/1.1 404"}, {"not_found"})

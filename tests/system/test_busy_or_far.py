"""A healthy cluster is never `unavailable`, however many clients come at once or however far away one is."""

import asyncio
import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from test_python import mt
from web import another_gateway

VOXELS = np.random.default_rng(1).integers(0, 256, (40, 250, 250), "u1")


def layer(z):
    return {"origin": (0, 0, z), "u": (1, 0, 0), "v": (0, 1, 0), "size": (250, 250)}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    started = start_module_cluster("--tls", "--threads", 1, nodes=8, cache_mb=16)
    with mt.connect(started.dir) as client:
        client.ingest("scan", VOXELS)
    return started


def test_a_rush_of_new_clients_is_served(cluster):
    count = 24
    together = threading.Barrier(count)

    def view(z):
        together.wait()
        with mt.connect(cluster.dir) as client:
            return client.open("scan").slice(**layer(z))

    with ThreadPoolExecutor(count) as pool:
        assert np.array_equal(list(pool.map(view, range(count))), VOXELS[:count])


@contextlib.contextmanager
def far_away(address, round_trip):
    """Another address for a node, at which all that passes is delayed, and connecting takes a round trip."""

    async def carry(reader, writer, not_before):
        loop, in_flight = asyncio.get_running_loop(), asyncio.Queue()

        async def deliver():
            while (entry := await in_flight.get())[1]:
                await asyncio.sleep(entry[0] - loop.time())
                writer.write(entry[1])
            writer.close()

        delivering = asyncio.create_task(deliver())
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                in_flight.put_nowait((max(loop.time(), not_before) + round_trip / 2, data))
        in_flight.put_nowait((0, b""))
        await delivering

    async def relay(from_client, to_client):
        connected_at = asyncio.get_running_loop().time() + round_trip
        from_node, to_node = await asyncio.open_connection(*address.split(":"))
        await asyncio.gather(carry(from_client, to_node, connected_at), carry(from_node, to_client, 0))

    ended = threading.Event()
    with asyncio.Runner() as runner, ThreadPoolExecutor(1) as pool:
        server = runner.run(asyncio.start_server(relay, "127.0.0.1", 0))
        running = pool.submit(runner.run, asyncio.to_thread(ended.wait))
        try:
            yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        finally:
            ended.set()
            running.result()
            server.close()


@pytest.mark.timed
def test_a_new_command_and_a_new_gateway_reach_a_catalog_that_is_400_ms_away(cluster, tmp_path):
    config = json.loads((cluster.dir / "client.json").read_text())
    path = tmp_path / "far.json"
    with far_away(config["seeds"][0], 0.4) as seed:
        path.write_text(json.dumps(config | {"seeds": [seed], "spare_seeds": []}))
        far = type(cluster)(path)
        far.env["XDG_CACHE_HOME"] = str(path)  # It remembers no nearer node.
        assert far.json("info", "scan")["name"] == "scan"
        with another_gateway(far, config["token"]) as gateway:
            assert gateway.get("/v1/scans/scan").status == 200

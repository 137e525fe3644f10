"""A healthy cluster is never `unavailable`, however many clients come at once or however far away one is."""

import asyncio
import contextlib
import functools
import json
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import Program
from test_python import mt
from web import another_gateway

VOXELS = np.random.default_rng(1).integers(0, 256, (40, 250, 250), "u1")


def layer(z):
    return {"origin": (0, 0, z), "u": (1, 0, 0), "v": (0, 1, 0), "size": (250, 250)}


def with_scan(cluster):
    with mt.connect(cluster.dir) as client:
        client.ingest("scan", VOXELS)
    return cluster


def test_a_rush_of_new_clients_is_served(start_cluster):
    cluster = with_scan(start_cluster("--tls", "--threads", 1, nodes=8, cache_mb=16))
    count = 24
    together = threading.Barrier(count)

    def view(z):
        together.wait()
        with mt.connect(cluster.dir) as client:
            return client.open("scan").slice(**layer(z))

    with ThreadPoolExecutor(count) as pool:
        assert np.array_equal(list(pool.map(view, range(count))), VOXELS[:count])


@contextlib.contextmanager
def far_away(addresses, round_trip):
    """Other addresses for plain nodes, which the roster then has too. Connecting to one takes a round trip."""
    relays = {}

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
                passed = re.sub(
                    r"127\.0\.0\.1:\d+", lambda old: relays.get(old[0], old[0]), data.decode("latin-1")
                )
                in_flight.put_nowait(
                    (max(loop.time(), not_before) + round_trip / 2, passed.encode("latin-1"))
                )
        in_flight.put_nowait((0, b""))
        await delivering

    async def relay(address, from_client, to_client):
        connected_at = asyncio.get_running_loop().time() + round_trip
        from_node, to_node = await asyncio.open_connection(*address.split(":"))
        await asyncio.gather(carry(from_client, to_node, connected_at), carry(from_node, to_client, 0))

    ended = threading.Event()
    with asyncio.Runner() as runner, contextlib.ExitStack() as servers, ThreadPoolExecutor(1) as pool:
        for address in addresses:
            server = runner.run(asyncio.start_server(functools.partial(relay, address), "127.0.0.1", 0))
            servers.callback(server.close)
            relays[address] = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        pool.submit(runner.run, asyncio.to_thread(ended.wait))
        try:
            yield list(relays.values())
        finally:
            ended.set()


@pytest.mark.timed
def test_a_new_command_and_a_new_gateway_get_a_slice_from_400_ms_away(start_cluster, tmp_path):
    cluster = with_scan(start_cluster())
    config = json.loads((cluster.dir / "client.json").read_text())
    with far_away(config["seeds"], 0.4) as seeds:
        (tmp_path / "far.json").write_text(json.dumps(config | {"seeds": seeds, "spare_seeds": []}))
        far = Program(tmp_path / "far.json")
        assert far.json("slice", "scan", "-o", tmp_path / "slice.raw")["extents"] > 1
        with another_gateway(far, config["token"]) as gateway:
            assert gateway.slice("scan", normal=(0, 0, 1)).status == 200

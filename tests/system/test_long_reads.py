"""Every long read, direct and through a gateway, names a fault in time, though it lies far ahead."""

import contextlib
import os
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import numpy_model
import pytest
from conftest import freeze
from protocol import call
from test_python import mt
from web import Gateway

SEGMENTS = "node-*/disk-*/segments/*.seg"
NODES, SHAPE = 3, (64 * 31, 8 * 31, 8 * 31)
LAST_EXTENT = 64 * 8 * 8 - 1
READS = {
    "stats": lambda client, _: client.stats("scan"),
    "labels": lambda client, _: client.stats(
        "sound", labels="scan", bins=4
    ),  # Its first pass reads no labels.
    "export": lambda client, path: client.export("scan", path, memory_mb=32),
    "index": lambda client, _: client.open("scan")[...],
}


def clients_of(cluster):
    gateway = Gateway.of(cluster)
    return {"direct": mt.connect(cluster.dir), "gateway": mt.connect(gateway.url, token=gateway.token)}


def spoil(cluster, wanted):
    """Breaks the checksum of every copy of an extent."""
    for path in cluster.dir.glob(SEGMENTS):
        _, _, size, count = (int(field, 16) for field in path.stem.split("-"))
        with path.open("r+b") as file:
            offset = 0
            for extent, length in struct.iter_unpack("<II", os.pread(file.fileno(), 8 * count, size)):
                if extent == wanted:
                    os.pwrite(file.fileno(), b"spoilt", offset)
                offset += 4 + length


def seconds_to_fail(read, *arguments):
    began = time.monotonic()
    with pytest.raises(mt.UnavailableError, match="extents of"):
        read(*arguments)
    return time.monotonic() - began


@pytest.mark.timed
def test_an_extent_that_its_holders_lack_is_reported_in_time(start_cluster, tmp_path):
    cluster = start_cluster(nodes=NODES, disks=1, cache_mb=1, gateway=True)
    clients = clients_of(cluster)
    scan = clients["direct"].ingest("scan", np.broadcast_to(np.uint8(1), SHAPE))
    spoil(cluster, LAST_EXTENT)
    clients["direct"].ingest("sound", np.broadcast_to(np.uint8(1), SHAPE))
    seconds_to_fail(lambda: scan[-1, -1, -1])  # So the holders know.
    for node in range(NODES):
        call(cluster, node, "disk.throttle", {"disk": 0, "latency_ms": 4, "serial": True})
    waits = {
        (way, name): seconds_to_fail(read, client, tmp_path / "out.raw")
        for way, client in clients.items()
        for name, read in READS.items()
    }
    assert max(waits.values()) < 2, waits


@pytest.mark.timed
def test_a_reduced_extent_that_cannot_be_made_again_is_reported_in_time(start_cluster, tmp_path):
    cluster = start_cluster(nodes=NODES, disks=1, cache_mb=1, gateway=True)
    clients = clients_of(cluster)
    clients["direct"].ingest("scan", np.broadcast_to(np.uint8(1), SHAPE))
    for extent in LAST_EXTENT, LAST_EXTENT + 32 * 8 * 4:  # The last of levels 0 and 1.
        spoil(cluster, extent)
    x, y, z = SHAPE[2] // 2, SHAPE[1], SHAPE[0] // 2  # Level 1 keeps y, as a short stack.
    out = tmp_path / "out.raw"

    def throttle(latency_ms):
        for node in range(NODES):
            call(cluster, node, "cache.drop", {})
            call(cluster, node, "disk.throttle", {"disk": 0, "latency_ms": latency_ms, "serial": True})

    throttle(0)
    with pytest.raises(mt.UnavailableError):  # So the holders know.
        clients["direct"].export("scan", out, level=1, start=(x - 1, y - 1, z - 1), size=(1, 1, 1))
    throttle(40)
    for way, client in clients.items():
        assert seconds_to_fail(partial(client.export, "scan", out, level=1, memory_mb=32)) < 2, way

    def spare_the_source(way):
        """It needs the lost extent of level 1, but not that of level 0."""
        clients[way].export(
            "scan", tmp_path / f"{way}.raw", level=1, start=(x - 31, y - 31, z - 62), size=(15, 31, 62)
        )
        return (tmp_path / f"{way}.raw").read_bytes()

    with ThreadPoolExecutor() as pool:
        assert list(pool.map(spare_the_source, clients)) == [b"\1" * 15 * 31 * 62] * 2


@pytest.mark.timed
def test_a_loss_in_the_last_frame_is_reported_in_time(start_cluster, tmp_path):
    cluster = start_cluster(nodes=NODES, disks=1, cache_mb=1, gateway=True)
    clients = clients_of(cluster)
    scan = clients["direct"].ingest("scan", np.broadcast_to(np.uint8(1), (2048, 62, 62, 9)), axes="tzyx")
    spoil(cluster, 2048 * 4 - 1)
    seconds_to_fail(lambda: scan[-1, -1, -1, -1])  # So the holders know.
    for node in range(NODES):
        call(cluster, node, "disk.throttle", {"disk": 0, "latency_ms": 4, "serial": True})
    for way, client in clients.items():
        assert seconds_to_fail(client.export, "scan", tmp_path / "out.raw") < 2, way


@pytest.mark.xfail(reason="each frame is a read of its own", raises=AssertionError, strict=True)
def test_an_index_over_frames_reports_a_loss_in_the_last_in_time(start_cluster):
    cluster = start_cluster(nodes=NODES, disks=1, cache_mb=1)
    with mt.connect(cluster.dir) as client:
        scan = client.ingest("scan", np.broadcast_to(np.uint8(1), (40, 62, 62, 9)), axes="tzyx")
        spoil(cluster, 40 * 4 - 1)
        for node in range(NODES):
            call(cluster, node, "cache.drop", {})
        with pytest.raises(mt.UnavailableError):  # So the holders know.
            scan[-1, -1, -1, -1]
        for node in range(NODES):
            call(cluster, node, "disk.throttle", {"disk": 0, "latency_ms": 50, "serial": True})
        assert seconds_to_fail(lambda: scan[...]) < 2


def test_a_lost_extent_of_a_later_frame_is_made_again_from_that_frame(start_cluster, tmp_path):
    cluster = start_cluster(nodes=NODES, disks=1, cache_mb=1, gateway=True)
    clients = clients_of(cluster)
    voxels = np.random.default_rng(1).integers(0, 256, (2, 9, 9, 93), "u1")
    coarse = clients["direct"].ingest("scan", voxels, axes="tzyx").levels[1][...]
    spoil(cluster, 2 * (3 + 2) - 1)
    for node in range(NODES):
        call(cluster, node, "cache.drop", {})
    with pytest.raises(mt.UnavailableError):
        clients["direct"].open("scan").levels[1][1]
    for client in clients.values():
        client.export("scan", tmp_path / "out.raw", level=1)
        assert (tmp_path / "out.raw").read_bytes() == coarse.tobytes()


@pytest.mark.xfail(reason="only a read shows rot", raises=subprocess.TimeoutExpired, strict=True)
def test_rot_that_no_holder_has_read_is_reported_in_time(start_cluster, tmp_path):
    first_scrub = time.monotonic() + 30
    cluster = start_cluster(nodes=NODES, disks=1, cache_mb=1)
    with mt.connect(cluster.dir) as client:
        client.ingest("scan", np.broadcast_to(np.uint8(1), SHAPE))
    for extent in LAST_EXTENT, LAST_EXTENT + 32 * 8 * 4:  # The last of levels 0 and 1.
        spoil(cluster, extent)
    for node in range(NODES):
        call(cluster, node, "cache.drop", {})
        call(cluster, node, "disk.throttle", {"disk": 0, "latency_ms": 40, "serial": True})
    cluster("export", "scan", "--level", 1, "--memory-mb", 32, "-o", tmp_path / "a.raw", status=3, timeout=2)
    if time.monotonic() > first_scrub:
        pytest.skip("the scrub may have found the rot")


@pytest.mark.timed
@pytest.mark.parametrize("way", ["direct", "gateway"])
def test_frozen_holders_of_labels_are_reported_before_their_pass(start_cluster, way):
    cluster = start_cluster(nodes=NODES, disks=1, cache_mb=1, gateway=True)
    clients = clients_of(cluster)

    def store(name):
        """Returns the holders of its one extent."""
        before = set(cluster.dir.glob(SEGMENTS))
        clients["direct"].ingest(name, np.ones((8, 8, 8), "u1"))
        return {
            int(path.parts[-4].removeprefix("node-")) for path in set(cluster.dir.glob(SEGMENTS)) - before
        }

    of_scan = store("scan")
    tries = ((f"labels-{number}", store(f"labels-{number}")) for number in range(100))
    labels, holders = next(each for each in tries if each[1] != of_scan)
    for node in of_scan:
        call(cluster, node, "disk.throttle", {"disk": 0, "latency_ms": 3000})
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        stack.callback(cluster.kill_all)
        outcome = pool.submit(clients[way].stats, "scan", labels=labels, bins=4)
        time.sleep(0.3)
        freeze(*map(cluster.pid, holders))
        assert f'extents of "{labels}"' in str(outcome.exception(2))


def test_a_download_that_breaks_off_says_why(start_cluster, tmp_path):
    clients = clients_of(start_cluster(nodes=2, disks=1, gateway=True))
    clients["direct"].ingest("scan", np.broadcast_to(np.uint8(1), SHAPE))
    replacements = [np.zeros((2, 2, 2), "u1")]

    def replace(*_):
        if replacements:
            clients["direct"].ingest("scan", replacements.pop(), replace=True)
            clients["gateway"].open("scan")
            time.sleep(2)  # Every reader follows within a second.

    with pytest.raises(mt.ConflictError):
        clients["gateway"].export("scan", tmp_path / "out.raw", progress=replace)
    assert not list(tmp_path.iterdir())


def test_a_long_watch_of_healthy_nodes_finds_no_outage(start_cluster):
    """It spans two of the 10 s after which a node closes a connection that has brought no token."""
    cluster = start_cluster(nodes=4, disks=1, gateway=True)
    cluster("ingest", "phantom:1", "--name", "scan", "--dims", "200,200,40")
    gateway = Gateway.of(cluster)

    def watch(delay_s):
        time.sleep(delay_s)
        return gateway.get("/v1/scans/scan/watch?version=1&size=200,200,40")

    with ThreadPoolExecutor() as pool:
        for answer in pool.map(watch, [0, 3, 3.03, 3.06]):
            assert answer.status == 200, answer.body


@pytest.mark.parametrize("way", ["direct", "gateway"])
def test_an_export_makes_a_lost_extent_of_a_reduced_level_again(start_cluster, tmp_path, way):
    cluster = start_cluster(nodes=2, disks=1, gateway=True)
    clients = clients_of(cluster)
    voxels = numpy_model.noise("uint8", 1, (125, 125, 125))
    clients["direct"].ingest("scan", voxels, slope=2)
    spoil(cluster, 4**3)  # The first after those of level 0.
    halved = numpy_model.halved(voxels)
    clients[way].export("scan", tmp_path / "out.raw", level=1)
    assert (tmp_path / "out.raw").read_bytes() == halved.tobytes()
    clients[way].export("scan", tmp_path / "out.nrrd", level=1, start=(3, 2, 1), size=(9, 8, 7))
    assert (
        (tmp_path / "out.nrrd").read_bytes().endswith((halved[1:8, 2:10, 3:12].astype("<i2") * 2).tobytes())
    )

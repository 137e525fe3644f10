"""Running clients learn of nodes that move or join."""

import contextlib
import json
import subprocess

import numpy as np
from conftest import wait_until
from test_python import mt as microtome
from web import another_gateway


def test_an_open_scan_and_a_gateway_follow_nodes_to_new_addresses(deployment):
    def read():
        with contextlib.suppress(microtome.UnavailableError):
            return (scan[...] == voxels).all()

    def remembered():
        assert gateway.slice("scan", min_version=1, normal=(0, 0, 1)).status in (200, 503)
        return "".join(file.read_text() for file in deployment.folder.glob("gateway-cache/*/*.json"))

    deployment.init(3)
    for machine in range(5):
        deployment.join(machine)
    deployment.await_health(5)
    file, voxels = deployment.folder / "files/admin.json", np.ones((200, 200, 200), "u1")
    client = microtome.connect(file)
    client.ingest("scan", voxels)
    scan = client.open("scan")
    assert read()
    deployment.env["XDG_CACHE_HOME"] = str(deployment.folder / "gateway-cache")
    with another_gateway(deployment, json.loads(file.read_text())["token"]) as gateway:
        deployment.env["XDG_CACHE_HOME"] = str(deployment.folder / "cache")
        assert deployment.address(4) in remembered()
        for machine in (3, 4):
            deployment.kill(machine)
            deployment.join(machine, at=machine + 10)
            deployment.await_health(5)
        wait_until(read, 20, "reading from the new addresses")
        wait_until(lambda: deployment.address(14) in remembered(), 20, "the gateway's remembering them")


def test_a_gateway_that_asks_to_be_passed_over_finds_the_nodes_at_new_addresses(deployment):
    def status(path):
        return gateway.get(path, **{"Microtome-Failover": "1"}).status

    deployment.init(3)
    for machine in range(3):
        deployment.join(machine)
    deployment.await_health(3)
    file = deployment.folder / "files/admin.json"
    config = json.loads(file.read_text())
    config["seeds"] += [deployment.address(machine + 10) for machine in range(3)]  # As names in DNS would.
    file.write_text(json.dumps(config))
    with another_gateway(deployment, config["token"]) as gateway:
        assert status("/v1/token") == 200
        for machine in range(3):
            deployment.kill(machine)
            deployment.join(machine, at=machine + 10)
            deployment.await_health(3)
        wait_until(lambda: status("/healthz") == 502)
        wait_until(lambda: status("/v1/token") == 200, 20, "the gateway's return")


def test_an_ingest_follows_a_node_that_it_needs_to_a_new_address(deployment):
    """Otherwise it waits a minute for the old address, and then starts again."""
    voxels, source = np.random.default_rng(1).bytes(300 * 300 * 200), deployment.folder / "a.raw"
    source.write_bytes(voxels)
    deployment.init(3)
    for machine in range(3):
        deployment.join(machine, "--disk-mb-per-s", 4)
    deployment.await_health(3)
    deployment("settings", "--copies", 3)

    command = ["ingest", source, "--dims", "300,300,200", "--type", "uint8", "--name", "a"]
    with deployment.popen(*command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as ingest:
        try:
            wait_until(lambda: any(deployment.home(2).rglob("drafts/*")), what="the start of the ingest")
            deployment.kill(2)
            assert ingest.poll() is None, ingest.communicate()
            deployment.join(2, at=12)
            assert ingest.wait(50) == 0, ingest.communicate()
        finally:
            ingest.kill()
    deployment("export", "a", "-o", deployment.folder / "b.raw")
    assert (deployment.folder / "b.raw").read_bytes() == voxels

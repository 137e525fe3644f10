"""Listings of more than one page, beside renames."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from test_python import mt
from web import Gateway

VOXELS = np.ones((2, 2, 2), "u1")
NAMES = [f"m{number:04}" for number in range(1001)]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=2, disks=1, gateway=True)


@pytest.fixture(scope="module")
def owner(cluster):
    with mt.connect(cluster.dir) as client, ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: client.ingest(name, VOXELS).version, NAMES))
        yield client


def test_ls_after_a_name_shows_no_earlier_one_that_is_renamed_meanwhile(cluster, owner):
    names, over = ["a-early", "b-early"], threading.Event()
    owner.ingest(names[0], VOXELS)

    def rename():
        while not over.wait(0.02):
            owner.rename(*names)
            names.reverse()

    with ThreadPoolExecutor(1) as pool:
        renaming = pool.submit(rename)
        try:
            listings = [cluster.json("ls", "--after", "c")["scans"] for _ in range(5)]
        finally:
            over.set()
        renaming.result()
    owner.remove(names[0])
    for scans in listings:
        assert [scan["name"] for scan in scans] == NAMES


@pytest.mark.parametrize(("old", "new"), [("a", "z"), ("z", "a")])
def test_python_follows_a_rename_between_a_gateways_pages(cluster, owner, monkeypatch, old, new):
    owner.ingest(old, VOXELS)
    gateway = Gateway.of(cluster)
    with mt.connect(gateway.url, token=gateway.token) as remote:
        transport = type(remote._connection.transport)
        ask = transport._json

        def ask_and_rename(*arguments, **parameters):
            answer = ask(*arguments, **parameters)
            if not parameters["after"]:
                owner.rename(old, new)
            return answer

        monkeypatch.setattr(transport, "_json", ask_and_rename)
        listed = [scan.name for scan in remote.list()]
    owner.remove(new)
    assert listed == sorted([*NAMES, new])

"""Each routine operation, with viewers slicing throughout: no slice fails, and only what must move moves."""

import contextlib
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy_model
import pytest
from conftest import wait_until
from scans import exported, ingest_array, oblique_plane
from segments import extents_in
from test_control import wait_for_rest
from test_python import mt

NODES = 5
VOLUME = numpy_model.noise("uint16", 1, (156, 156, 156))
PLANES = [oblique_plane(VOLUME, seed) for seed in range(4)]


@contextlib.contextmanager
def viewers(cluster):
    expected = [numpy_model.cut(VOLUME, **plane).tobytes() for plane in PLANES]
    done = threading.Event()

    def view():
        slices = 0
        with mt.connect(cluster.dir) as client:
            scan = client.open("a")
            while not done.wait(0.02):
                assert scan.slice(**PLANES[slices % 4]).tobytes() == expected[slices % 4]
                slices += 1
        return slices

    with ThreadPoolExecutor() as pool:
        running = [pool.submit(view) for _ in range(2)]
        try:
            yield
        finally:
            done.set()
        assert all(viewer.result() > 0 for viewer in running)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=NODES)
    cluster("settings", "--grace-s", 2, "--keep-deleted-s", 0)
    ingest_array(cluster, "a", VOLUME)
    wait_for_rest(cluster)
    return cluster


def segments(cluster, node, disk="*"):
    return set(cluster.node_dir(node).glob(f"disk-{disk}/segments/*.seg"))


def extents(files):
    return sum(len(extents_in(file)) for file in files)


def held(cluster):
    return [extents(segments(cluster, node)) for node in range(cluster.nodes)]


def copied(cluster):
    return wait_for_rest(cluster)["repair"]["copied_extents"]


def test_adding_a_node(cluster):
    before = held(cluster)
    with viewers(cluster):
        cluster.up("--add-nodes", 1)
        wait_until(lambda: (now := held(cluster))[NODES] > 0 and sum(now) == sum(before), what="the trim")
    assert copied(cluster) == held(cluster)[NODES]


def test_draining_a_node(cluster):
    before = held(cluster)
    with viewers(cluster):
        cluster("drain", 4)
        wait_until(lambda: not segments(cluster, 4), what="the drained node's emptying")
    assert copied(cluster) == before[4]
    assert sum(held(cluster)) == sum(before)


def test_replacing_a_disk(cluster):
    before, on_disk = held(cluster), extents(segments(cluster, 3, 0))
    with viewers(cluster):
        old = cluster.disk_dir(3, 0).rename(cluster.dir.with_name("old-disk"))
        cluster.disk_dir(3, 0).mkdir(exist_ok=True)
        shutil.rmtree(old)
        wait_until(lambda: held(cluster) == before, what="the refill")
        assert copied(cluster) == on_disk > 0


def test_restarting_every_node_in_turn(cluster):
    before = [segments(cluster, node) for node in range(NODES)]
    with viewers(cluster):
        for node in range(NODES):
            cluster.kill(node)
            cluster.up()
            wait_for_rest(cluster)
    assert [segments(cluster, node) for node in range(NODES)] == before


def test_a_third_copy_outlasts_two_nodes_and_can_be_dropped(cluster):
    def rest_with(copies):
        wait_until(
            lambda: sum(held(cluster)) == copies * wait_for_rest(cluster)["extents"], 60, f"{copies} copies"
        )

    cluster("settings", "--copies", 4, status=2)
    with viewers(cluster):
        cluster("settings", "--copies", 3)
        ingest_array(cluster, "b", VOLUME)
        rest_with(3)
    cluster.wipe(3, 4)
    for name in "ab":
        assert exported(cluster, name) == VOLUME.tobytes()
    cluster.up()
    rest_with(3)
    with viewers(cluster):
        cluster("settings", "--copies", 2)
        rest_with(2)

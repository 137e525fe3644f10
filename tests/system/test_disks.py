"""Disks that are absent or shared, and ingests that span a rolling restart."""

import gzip
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy_model
import pytest
from conftest import BINARY, wait_until
from scans import exported
from segments import extents_in


def disk(cluster, node):
    return cluster.status()["nodes"][node]["disk_status"][0]


def drafts(cluster):
    return set(cluster.dir.glob("node-*/disk-*/drafts/*"))


def copy_counts(cluster):
    """The different numbers of copies that extents have, by the segments' indexes."""
    copies = Counter()
    for path in cluster.dir.glob("node-*/disk-*/segments/*.seg"):
        copies.update(extents_in(path))
    return set(copies.values())


def test_an_absent_or_shared_disk_fails_until_it_is_replaced(start_cluster):
    cluster = start_cluster(nodes=4, disks=1)
    folder = cluster.disk_dir(3, 0)
    cluster.kill(3)
    folder.rename(cluster.dir / "away")
    cluster.up()
    wait_until(lambda: disk(cluster, 3)["state"] == "failed")
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "100,100,100")
    assert "missing" in disk(cluster, 3)["problem"]
    assert not folder.exists()

    folder.symlink_to(cluster.disk_dir(2, 0))
    wait_until(lambda: "in use" in disk(cluster, 3)["problem"])
    assert (disk(cluster, 2)["state"], disk(cluster, 3)["state"]) == ("ok", "failed")

    folder.unlink()
    folder.mkdir()
    wait_until(lambda: disk(cluster, 3)["state"] == "ok")


@pytest.mark.parametrize("nodes", [2, 3])
def test_a_stream_is_ingested_through_a_rolling_restart(start_cluster, tmp_path, nodes):
    """A stream cannot be read twice, so the ingest cannot start again."""
    volume = numpy_model.phantom(2, (300, 280, 100 * nodes))
    header = f"NRRD0004\ntype: uint16\ndimension: 3\nsizes: 300 280 {len(volume)}\nendian: little\nencoding: gzip\n\n"
    (tmp_path / "a.nrrd").write_bytes(header.encode() + gzip.compress(volume.tobytes(), 0))
    cluster = start_cluster("--disk-mb-per-s", 4, nodes=nodes, disks=1)
    cluster("settings", "--grace-s", 1)

    command = ["ingest", tmp_path / "a.nrrd", "--memory-mb", 32, "--name", "a"]
    with cluster.popen(*command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as ingest:
        try:
            wait_until(lambda: len(drafts(cluster)) == nodes, what="the start of the ingest")
            for node in range(nodes):
                assert ingest.poll() is None, ingest.communicate()
                cluster.kill(node)
                unsealed = drafts(cluster)
                cluster.up()
                wait_until(
                    lambda old=unsealed: not old & drafts(cluster), what="the sealing of the other copies"
                )
            assert ingest.wait(120) == 0, ingest.communicate()
        finally:
            ingest.kill()
    assert cluster.status()["under_replicated"] == 0
    assert exported(cluster, "a") == volume.tobytes()
    wait_until(lambda: copy_counts(cluster) == {2}, 60, "the trim of the stand-ins' copies")


def test_a_stream_is_ingested_by_two_nodes_though_a_disk_is_replaced(start_cluster, tmp_path):
    """The node whose writer has failed must be taken back, since there is no other."""
    volume = numpy_model.phantom(2, (300, 280, 200))
    header = f"NRRD0004\ntype: uint16\ndimension: 3\nsizes: 300 280 {len(volume)}\nendian: little\nencoding: gzip\n\n"
    (tmp_path / "a.nrrd").write_bytes(header.encode() + gzip.compress(volume.tobytes(), 0))
    cluster = start_cluster("--disk-mb-per-s", 2, nodes=2, disks=1)

    command = ["ingest", tmp_path / "a.nrrd", "--memory-mb", 32, "--name", "a"]
    with cluster.popen(*command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as ingest:
        try:
            wait_until(lambda: len(drafts(cluster)) == 2, what="the start of the ingest")
            cluster.disk_dir(0, 0).rename(tmp_path / "old")
            cluster.disk_dir(0, 0).mkdir()
            assert ingest.wait(120) == 0, ingest.communicate()
        finally:
            ingest.kill()
    assert copy_counts(cluster) == {2}
    assert exported(cluster, "a") == volume.tobytes()


def test_restarts_are_noticed_while_the_source_stalls(start_cluster):
    sys.path.append(str(BINARY.parents[1] / "python"))
    mt = pytest.importorskip("microtome", reason="this build has no Python package")
    volume, reads = numpy_model.phantom(2, (300, 280, 300)), Counter()
    stalled, resume = threading.Event(), threading.Event()

    class Stalling:
        shape, dtype = volume.shape, volume.dtype

        def __getitem__(self, key):
            reads[str(key)] += 1
            if key[0].stop == len(volume):
                stalled.set()
                resume.wait()
            return volume[key]

    def at_rest():
        before = sum(path.stat().st_size for path in drafts(cluster))
        time.sleep(1)
        return stalled.is_set() and before == sum(path.stat().st_size for path in drafts(cluster))

    cluster = start_cluster(nodes=3, disks=1)
    with mt.connect(cluster.dir) as client, ThreadPoolExecutor() as pool:
        ingest = pool.submit(client.ingest, "a", Stalling(), memory_mb=32, read_once=True)
        try:
            wait_until(lambda: len(drafts(cluster)) == 3 and at_rest(), what="the stall")
            for node in range(3):
                cluster.kill(node)
                cluster.up()
                wait_until(lambda: not drafts(cluster), what="the sealing of the other copies")
        finally:
            resume.set()
        assert ingest.result(120).version == 1
    assert max(reads.values()) == 1, "the ingest started again"
    assert exported(cluster, "a") == volume.tobytes()

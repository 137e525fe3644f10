"""Scans outlast the loss of the catalog and of every commit record, and ingests a catalog that stands still."""

import os
import shutil
import signal
import subprocess
import time

from conftest import wait_until
from releases import assert_holds
from test_release_sides import VOLUMES, released  # noqa: F401


def versions_in(node, folder):
    return {path.name[:16] for path in node.glob(f"disk-*/{folder}/*")}


def test_a_released_cluster_gains_records_and_is_rebuilt_from_them_alone(released):  # noqa: F811
    released.up()
    released("settings", "--grace-s", 1, "--keep-deleted-s", 0)
    nodes = [released.node_dir(node) for node in range(released.nodes)]
    wait_until(
        lambda: all(versions_in(node, "segments") <= versions_in(node, "records") for node in nodes),
        timeout=60,
        what="a record beside every share",
    )
    released.kill_all()
    for folder in [*released.dir.glob("node-*/catalog"), *released.dir.glob("node-*/disk-*/notes")]:
        shutil.rmtree(folder)
    released.up()
    wait_until(lambda: released.status()["catalog"] == "ok", timeout=60)
    assert_holds(released, VOLUMES)
    assert released.json("ingest", "phantom:1", "--name", "removed", "--dims", "9,9,9")["version"] == 2


def test_many_ingests_ride_out_a_catalog_that_stands_still(start_cluster):
    cluster = start_cluster("--disk-mb-per-s", 4)
    command = ["ingest", "phantom:1", "--dims", "100,100,100", "--memory-mb", 32, "--name"]
    ingests = [cluster.popen(*command, k, stdout=subprocess.DEVNULL) for k in range(30)]
    wait_until(lambda: any(cluster.dir.glob("node-*/disk-*/drafts/*")))
    members = [pid for pid in map(cluster.etcd_pid, range(cluster.nodes)) if pid]
    for pid in members:
        os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(30)
        assert any(ingest.poll() is None for ingest in ingests)
    finally:
        for pid in members:
            os.kill(pid, signal.SIGCONT)
    assert [ingest.wait(120) for ingest in ingests] == [0] * len(ingests)
    assert len(cluster.json("ls")["scans"]) == len(ingests)

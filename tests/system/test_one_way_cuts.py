"""A node that can be called but cannot call the others, as after a wrong firewall rule."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import wait_until
from test_chaos import can_cut_the_network

sys.path.append(str(Path(__file__).parents[1] / "promises"))
import network


@pytest.mark.skipif(not can_cut_the_network(), reason="it needs root, ip and nft")
def test_an_ingest_soon_goes_on_without_a_node_that_can_call_no_other(start_cluster):
    def story():
        network.enter_own()
        cluster = start_cluster(nodes=4, disks=1)
        cluster.down()
        for node in range(4):
            network.start(cluster, node)
        wait_until(lambda: cluster("status", "--check", status=None).returncode == 0, 90)
        (mute,) = (node for node in range(4) if not cluster.etcd_pid(node))  # It is no voter.
        others = [network.ports_of(cluster, node) for node in range(4) if node != mute]
        with network.dropping(
            f"meta skgid {network.FIRST_GROUP + mute} tcp dport {ports} meta mark set 1" for ports in others
        ):
            try:
                cluster("ingest", "phantom:8", "--name", "a", "--dims", "128,128,128", timeout=15)
            except subprocess.TimeoutExpired:
                pytest.fail("the ingest waits for that node")

    with ThreadPoolExecutor(1) as thread:  # The namespace ends with it.
        thread.submit(story).result()

"""`up` and `down`."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import wait_until


def port_of(cluster, node):
    return int(json.loads((cluster.dir / "client.json").read_text())["seeds"][node].split(":")[1])


def pids(cluster):
    return [cluster.pid(node) for node in range(cluster.nodes)]


def test_the_controller_and_others_may_die_as_soon_as_up_returns(start_cluster):
    cluster = start_cluster(nodes=6, disks=1)
    for name in "ab":
        cluster("ingest", "phantom:1", "--name", name, "--dims", "40,40,40")
    for _ in range(3):  # The race is narrow.
        cluster.down()
        cluster.up()
        cluster.kill(0, 4, 5)  # Node 0 is nearly always the controller.
        cluster.await_leader()
        assert [scan["name"] for scan in cluster.json("ls")["scans"]] == ["a", "b"]


def test_up_starts_only_what_is_missing_and_down_ends_everything(start_cluster):
    cluster = start_cluster()
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "70,70,70")
    before = pids(cluster)
    assert [node["pid"] for node in cluster.status()["nodes"]] == before
    assert [cluster.etcd_pid(node) is not None for node in range(4)] == [True, True, True, False]

    cluster.kill(1)  # Also waits for its etcd, which was not signalled.
    cluster.up("--nodes", 9)  # The saved settings win.
    assert [old == new for old, new in zip(before, pids(cluster), strict=True)] == [True, False, True, True]

    cluster.pause(2)
    cluster.down()
    assert not any(cluster.pid(node) or cluster.etcd_pid(node) for node in range(4))
    logs = [(cluster.node_dir(node) / "node.log").read_text() for node in range(4)]
    assert [log.count(" info stopping\n") for log in logs] == [1, 1, 1, 1]
    cluster("ls", status=3)
    cluster.down()
    cluster.up()
    assert cluster.json("info", "a")["version"] == 1


def test_a_folder_runs_once_and_daemons_inherit_nothing(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    assert "in use" in cluster("node", "--dir", cluster.node_dir(0), status=2).stderr
    cluster.kill_all()
    with open(tmp_path / "stray", "w") as stray:
        cluster("up", "--dir", cluster.dir, pass_fds=[stray.fileno()])
    for pid in (cluster.pid(0), cluster.etcd_pid(0)):
        assert str(tmp_path / "stray") not in subprocess.getoutput(f"ls -l /proc/{pid}/fd")


def test_a_port_that_another_program_took_is_replaced(start_cluster):
    cluster = start_cluster("--replace-after-s", 1)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "70,70,70")
    cluster.down()
    old = port_of(cluster, 3)
    with socket.create_server(("127.0.0.1", old)):
        cluster.up()
        assert port_of(cluster, 3) != old
        assert [node["state"] for node in cluster.status()["nodes"]] == ["up"] * 4
        assert cluster.json("info", "a")["version"] == 1


def test_clusters_start_at_once(start_cluster):
    with ThreadPoolExecutor() as pool:
        clusters = list(pool.map(lambda _: start_cluster(nodes=3), range(3)))
    ports = {port_of(cluster, node) for cluster in clusters for node in range(3)}
    ephemeral = [int(word) for word in Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()]
    assert len(ports) == 9
    assert not any(ephemeral[0] <= port <= ephemeral[1] for port in ports) or ephemeral[0] < 11024


def test_a_node_ends_when_its_folder_is_removed(start_cluster):
    cluster = start_cluster()
    pid = cluster.pid(3)
    # In place, the removal would race with the node, which labels an emptied disk again.
    shutil.rmtree(Path(cluster.node_dir(3)).rename(Path(cluster.dir) / "removed"))
    cluster.up()
    assert cluster.pid(3) not in (None, pid)
    status = Path(f"/proc/{pid}/status")
    wait_until(lambda: "zombie" in subprocess.getoutput(f"cat {status}") or not status.exists())


def test_etcd_is_restarted_when_it_dies(start_cluster):
    cluster = start_cluster()
    pid = cluster.etcd_pid(0)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: cluster.etcd_pid(0) not in (None, pid))
    cluster("ls")


def test_only_readers_of_the_folder_are_admitted(cluster, tmp_path):
    assert cluster.dir.stat().st_mode & 0o077 == 0
    config = json.loads((cluster.dir / "client.json").read_text())
    (tmp_path / "guess.json").write_text(json.dumps(config | {"token": ""}))
    assert "token" in cluster("ls", "--cluster", tmp_path / "guess.json", status=1).stderr

    port = port_of(cluster, 0)
    trusting = ssl.create_default_context(cafile=cluster.node_dir(0) / "ca.pem")

    def get(url, **headers):
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trusting)
        )
        return opener.open(urllib.request.Request(url, headers=headers), timeout=30).read().decode()

    catalog = [f"https://127.0.0.1:{port + offset}/version" for offset in (1, 2)]
    for url in catalog:
        with pytest.raises(OSError):
            get(url)
    trusting.load_cert_chain(cluster.node_dir(0) / "cert.pem", cluster.node_dir(0) / "key.pem")
    assert all("etcdserver" in get(url) for url in catalog)

    metrics = f"http://127.0.0.1:{port + 3}/metrics"
    with pytest.raises(urllib.error.HTTPError, match="401"):
        get(metrics)
    assert "microtome_connections" in get(metrics, Authorization="Bearer " + config["token"])


@pytest.mark.parametrize(
    "options",
    [["--nodes", 1], ["--nodes", 100000], ["--nodes", -3], ["--disks", 0], ["--disk-mb-per-s", -1]],
)
def test_bad_settings_change_nothing(microtome, tmp_path, options):
    assert len(microtome("up", "--dir", tmp_path / "c", *options, status=2).stderr.splitlines()) == 1
    assert not (tmp_path / "c").exists()


def test_a_missing_cluster_is_named(microtome, tmp_path):
    for command in (["down", "--dir", tmp_path], ["node", "--dir", tmp_path], ["ls", "--cluster", tmp_path]):
        assert str(tmp_path) in microtome(*command, status=2).stderr


@pytest.mark.timed
def test_up_does_not_wait_out_its_patience_for_a_forgotten_voter(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster("drain", 0)
    cluster("drain", 0, "--forget")
    cluster.down()
    start = time.monotonic()
    cluster.up()
    assert time.monotonic() - start < 20
    cluster("ls")

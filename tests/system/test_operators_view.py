"""An operator's commands never take what they cannot see for safe, and leave files to those who had them."""

import json
import os
import pwd
import select
import subprocess
import time
from contextlib import contextmanager

import pytest
from conftest import BINARY, wait_until

as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")


def test_a_stop_that_is_allowed_leaves_ingests_working(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    cluster("settings", "--copies", 3)
    wait_until(lambda: "no scan could be stored" in cluster("can-stop", 1, status=1).stderr)
    cluster("settings", "--copies", 2)
    cluster("can-stop", 1, "--wait-s", 60)
    cluster.kill(1)
    cluster("ingest", "phantom:1", "--name", "ct", "--dims", "8,8,8")


@contextmanager
def unable_to_call(cluster, node, folder):
    """The node distrusts the others' certificates, as with a wrong clock, so it only answers them."""
    cluster.kill(node)
    settings = cluster.node_dir(node) / "node.json"
    cluster("certificate", "--host", "localhost", "--dir", folder)
    stranger = {"ca_pem": (folder / "ca.pem").read_text()}
    settings.write_text(json.dumps(json.loads(settings.read_text()) | stranger))
    process = cluster.popen("node", "--dir", cluster.node_dir(node))
    try:
        wait_until(lambda: cluster.status()["nodes"][node]["state"] == "starting")
        yield
    finally:
        process.kill()
        process.wait()


def test_no_stop_is_safe_beside_a_node_that_refuses_clients(start_cluster, tmp_path):
    cluster = start_cluster("--tls", nodes=6, disks=1)
    cluster("can-stop", 0, "--wait-s", 90)
    wait_until(lambda: [one["role"] for one in cluster.json("catalog")["members"]] == ["voter"] * 5, 90)
    voters = {member["address"] for member in cluster.json("catalog")["members"]}
    mute = next(node["id"] for node in cluster.status()["nodes"] if node["address"] not in voters)
    with unable_to_call(cluster, mute, tmp_path):
        reasons = cluster.json("can-stop", (mute + 1) % 6, status=1)["reasons"]
        assert f"clients cannot rely on node {mute}" in reasons


def test_an_ingest_goes_on_without_a_voter_that_can_call_nobody(start_cluster, tmp_path):
    cluster = start_cluster("--tls", "--replace-after-s", 600, nodes=3, disks=1)
    with unable_to_call(cluster, 2, tmp_path):
        for attempt in range(30):  # The first ones may still take the node for dead.
            cluster("ingest", "phantom:1", "--name", f"ct{attempt}", "--dims", "128,128,128", timeout=15)
            time.sleep(0.5)


def test_a_scan_that_is_out_of_reach_is_not_called_sound(start_cluster):
    cluster = start_cluster(nodes=4, disks=1)
    cluster("ingest", "phantom:1", "--name", "ct", "--dims", "200,200,200")
    cluster.kill(2, 3)
    wait_until(lambda: cluster.status()["unreachable_scans"] == ["ct"])
    cluster("ls", "--damaged", status=3)


@as_root
def test_a_repeated_join_leaves_the_node_to_its_user(deployment):
    deployment.init(1)
    deployment.enrol(0, "--user", "nobody")
    deployment.enrol(0, "--disk", deployment.home(0) / "added")
    paths = [next(deployment.home(0).rglob("node.json")), deployment.home(0) / "added"]
    assert {path.stat().st_uid for path in paths} == {pwd.getpwnam("nobody").pw_uid}


@as_root
def test_a_strict_umask_does_not_shut_a_nodes_user_out(deployment):
    deployment.init(1)
    disk = deployment.home(0) / "made/too/disk"
    before = os.umask(0o077)
    try:
        deployment.enrol(0, "--user", "nobody", "--disk", disk)
    finally:
        os.umask(before)
    assert [path.stat().st_mode & 0o777 for path in (disk, *disk.parents[:2])] == [0o700, 0o711, 0o711]


@as_root
def test_a_file_that_python_replaces_keeps_its_group(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(BINARY.parents[1] / "python")
    files = pytest.importorskip("microtome._files", reason="this build has no Python package")
    path = tmp_path / "ct.png"
    path.touch()
    path.chmod(0o640)
    os.chown(path, -1, 4242)
    draft = files.Draft(str(path))
    draft.write([b"new"])
    draft.publish()
    assert (path.stat().st_gid, path.stat().st_mode & 0o777) == (4242, 0o640)


def test_a_node_with_a_deleted_versions_only_copies_is_needed(start_cluster):
    cluster = start_cluster(nodes=4, disks=1)
    cluster("ingest", "phantom:1", "--name", "ct", "--dims", "200,200,200")
    cluster("rm", "ct")
    cluster.kill(2, 3)
    status = cluster.status()
    assert any(node["needed_by"] for node in status["nodes"])
    assert not any("only copies" in problem for problem in status["problems"])


def test_a_drain_says_that_it_waits_for_a_holder_in_maintenance(start_cluster):
    cluster = start_cluster(nodes=5, disks=1)
    cluster("ingest", "phantom:1", "--name", "ct", "--dims", "200,200,200")
    cluster("maintenance", 3, "--for-s", 600)
    cluster.kill(3)
    with cluster.popen("drain", 4, stderr=subprocess.PIPE) as drain:
        try:
            assert select.select([drain.stderr], [], [], 20)[0]
            assert "3 (in maintenance)" in os.read(drain.stderr.fileno(), 4096).decode()
        finally:
            drain.kill()

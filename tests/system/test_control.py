"""Repair, growth, draining, reclaiming and rebuilding, with real processes."""

import itertools
import json
import os
import shutil
import subprocess
import time

import numpy as np
import pytest
from conftest import wait_until
from scans import exported, ingest_array


def noise(seed):
    """125 extents at the full level, none of which shrinks when stored."""
    return np.random.default_rng(seed).integers(0, 65536, (156, 156, 156), dtype=np.uint16)


def stored_bytes(cluster, node):
    """Leaves out each disk's label and its reserve of space, which never change."""
    folders = [path for path in cluster.node_dir(node).glob("disk-*/*") if path.is_dir()]
    disks = [str(path) for path in folders if path.name != "microtome-spares"] or ["/dev/null"]
    counted = subprocess.run(["du", "-scB1", *disks], capture_output=True, text=True, check=False)
    return int(counted.stdout.split()[-2])


def total_bytes(cluster):
    return sum(stored_bytes(cluster, node) for node in range(cluster.nodes))


def states(cluster):
    return {node["id"]: node["state"] for node in cluster.status()["nodes"]}


def wait_for_rest(cluster):
    def at_rest():
        status = cluster.status()
        idle = status["repair"] and status["repair"]["jobs"] == 0
        return idle and status["under_replicated"] == status["moving_scans"] == 0 and status

    return wait_until(at_rest, timeout=60, what="the end of repair")


def assert_survives_each_loss(cluster, name, volume, nodes):
    for node in nodes:
        cluster.kill(node)
        cluster.await_leader()
        assert exported(cluster, name) == volume.tobytes()
        cluster.up()


def test_a_reboot_sets_off_no_repair_and_a_loss_does(start_cluster):
    cluster, volume = start_cluster(nodes=5), noise(1)
    ingest_array(cluster, "a", volume)
    healthy = cluster.status()
    assert healthy["under_replicated"] == 0

    cluster.kill(4)
    status = cluster.status()
    assert 0.2 < status["under_replicated"] / healthy["extents"] < 0.6
    assert status["nodes"][4]["state"] == "down"
    assert all(status["nodes"][4][key] == healthy["nodes"][4][key] for key in ("dir", "disks"))
    time.sleep(3)
    cluster.up()
    assert wait_for_rest(cluster)["repair"]["copied_extents"] == 0

    cluster("settings", "--lost-after-s", 1)
    cluster.lose(4)
    repaired = wait_for_rest(cluster)
    assert repaired["repair"]["copied_extents"] == status["under_replicated"]
    assert repaired["nodes"][4]["state"] == "lost"
    cluster.kill(3)
    assert exported(cluster, "a") == volume.tobytes()


def test_the_controller_is_replaced_and_repairs_its_own_loss(start_cluster):
    cluster, volume = start_cluster(nodes=5), noise(2)
    cluster("settings", "--lost-after-s", 1)
    ingest_array(cluster, "a", volume)
    controller = wait_for_rest(cluster)["controller"]
    cluster.pause(controller)
    assert cluster.status()["under_replicated"] > 0
    assert wait_for_rest(cluster)["controller"] != controller
    cluster.resume(controller)
    wait_until(lambda: states(cluster)[controller] == "up")
    wait_for_rest(cluster)
    assert_survives_each_loss(cluster, "a", volume, [3, 4])


@pytest.mark.parametrize("loss", ["node", "disk", "old copy"])
def test_lost_data_is_refilled_in_place(start_cluster, loss):
    cluster, volume = start_cluster(), noise(3)
    old = cluster.snapshot(3)
    ingest_array(cluster, "a", volume)
    before = stored_bytes(cluster, 3)
    if loss == "node":
        cluster.wipe(3)
    elif loss == "old copy":
        cluster.roll_back(3, old)
    else:
        # In place, the removal would race with the node, which labels an emptied disk again.
        shutil.rmtree(cluster.disk_dir(3, 0).rename(cluster.dir / "removed"))
        cluster.disk_dir(3, 0).mkdir()
    cluster.up()
    wait_until(lambda: stored_bytes(cluster, 3) > 0.9 * before, what="the refill")
    wait_for_rest(cluster)
    assert_survives_each_loss(cluster, "a", volume, [0, 1])


@pytest.mark.timed
def test_status_counts_without_a_quorum(start_cluster):
    cluster = start_cluster(nodes=5)
    ingest_array(cluster, "a", noise(4))
    cluster.kill(0, 1)
    status = cluster.status()
    assert status["catalog"] == "no quorum"
    assert 0 < status["unreachable"] < status["under_replicated"] < status["extents"]
    assert [node["state"] for node in status["nodes"]] == ["down", "down", "up", "up", "up"]
    started = time.monotonic()
    cluster("info", "a", status=3)
    assert time.monotonic() - started < 2


def test_an_added_node_takes_only_its_share_and_the_others_free_it(start_cluster):
    cluster, volume = start_cluster(), noise(5)
    cluster("settings", "--grace-s", 1)
    ingest_array(cluster, "a", volume)
    before = [stored_bytes(cluster, node) for node in range(4)]
    cluster.up("--add-nodes", 1)
    wait_until(lambda: sum(stored_bytes(cluster, node) for node in range(4)) < 0.9 * sum(before))
    copied = wait_for_rest(cluster)["repair"]["copied_extents"]
    cluster.kill(4)
    assert cluster.status()["under_replicated"] == copied
    cluster.up()
    assert_survives_each_loss(cluster, "a", volume, [0, 4])


def test_a_drained_node_can_be_forgotten(start_cluster):
    cluster, volume = start_cluster(nodes=5), noise(6)
    cluster("settings", "--grace-s", 1)
    ingest_array(cluster, "a", volume)
    before = stored_bytes(cluster, 4)
    assert "drain it first" in cluster("drain", 4, "--forget", status=2).stderr
    assert "no node 9" in cluster("drain", 9, status=2).stderr
    assert cluster.json("drain", 4)["state"] == "drained"
    ingest_array(cluster, "b", volume)
    wait_until(lambda: stored_bytes(cluster, 4) < before / 10, what="the drained node's emptying")
    cluster("drain", 4, "--forget")
    cluster.kill(4)
    wait_until(lambda: 4 not in states(cluster))
    assert cluster.status()["under_replicated"] == 0
    cluster.kill(3)
    assert exported(cluster, "a") == exported(cluster, "b") == volume.tobytes()


def test_space_is_freed_after_the_grace_period_even_on_a_node_that_was_away(start_cluster):
    cluster = start_cluster()
    empty = total_bytes(cluster)
    ingest_array(cluster, "a", noise(7))
    one_version = total_bytes(cluster) - empty
    ingest_array(cluster, "a", noise(8), "--replace")
    cluster.kill(3)
    cluster("rm", "a")
    time.sleep(2)
    assert total_bytes(cluster) - empty > 1.9 * one_version

    cluster("settings", "--grace-s", 1, "--keep-deleted-s", 0)
    wait_until(lambda: stored_bytes(cluster, 0) < one_version / 20)
    assert cluster.status()["garbage_versions"] == 2
    cluster.up()
    wait_until(lambda: cluster.status()["garbage_versions"] == 0)
    assert total_bytes(cluster) - empty < one_version / 20
    assert ingest_array(cluster, "a", noise(9))["version"] == 3


def restart_with_catalog(cluster, saved=None):
    cluster.kill_all()
    for node in range(cluster.nodes):
        shutil.rmtree(cluster.node_dir(node) / "catalog", ignore_errors=True)
        if saved and (saved / str(node)).exists():
            shutil.copytree(saved / str(node), cluster.node_dir(node) / "catalog")


@pytest.mark.parametrize("catalog", ["empty", "old"])
def test_a_forgetful_catalog_is_rebuilt_and_nothing_goes_back(start_cluster, tmp_path, catalog):
    cluster = start_cluster()
    cluster("settings", "--grace-s", 1, "--keep-deleted-s", 0)
    for name in ("kept", "replaced", "removed"):
        ingest_array(cluster, name, noise(10))
    cluster.kill_all()
    for node in range(3):
        shutil.copytree(cluster.node_dir(node) / "catalog", tmp_path / str(node))
    cluster.up()
    ingest_array(cluster, "replaced", noise(11), "--replace")
    ingest_array(cluster, "new", noise(12))
    cluster("rm", "removed")

    restart_with_catalog(cluster, tmp_path if catalog == "old" else None)
    cluster.up()
    early = cluster("info", "replaced", "--json", status=None)
    assert '"version":2' in early.stdout or "microtome rebuild" in early.stderr
    cluster("rebuild")
    time.sleep(3)  # Longer than the grace period, which the rebuild has kept.
    assert cluster.json("settings")["grace_s"] == 1
    for name, seed in {"kept": 10, "replaced": 11, "new": 12}.items():
        assert exported(cluster, name) == noise(seed).tobytes()
    cluster("info", "removed", status=4)
    assert ingest_array(cluster, "removed", noise(13))["version"] == 2
    assert ingest_array(cluster, "replaced", noise(13), "--replace")["version"] == 3


def test_a_rebuild_waits_for_three_silent_nodes_unless_forced(start_cluster):
    cluster = start_cluster(nodes=6)
    ingest_array(cluster, "a", noise(14))
    wait_until(lambda: (cluster.node_dir(0) / "roster.json").read_text().count('"active"') == 6)
    restart_with_catalog(cluster)
    for node in (3, 4, 5):
        os.rename(cluster.node_dir(node), cluster.dir / f"away-{node}")
        cluster.node_dir(node).touch()
    cluster("up", "--dir", cluster.dir, status=None)
    ingest = cluster.popen("ingest", "phantom:1", "--name", "a", "--dims", "9,9,9", stderr=subprocess.PIPE)
    assert "microtome rebuild" in cluster("info", "a", status=3).stderr
    assert "3, 4, 5" in cluster("rebuild", status=3).stderr
    assert "microtome rebuild" in ingest.communicate()[1]
    assert ingest.returncode == 3
    assert cluster.status()["catalog"] == "needs rebuild"
    assert cluster.json("rebuild", "--force")["restored"] == 1
    assert cluster.json("info", "a")["version"] == 1


def test_a_forced_rebuild_through_a_lone_node_repeats_no_number(start_cluster):
    cluster = start_cluster(disks=1)
    ingest_array(cluster, "a", noise(14))
    snapshot = cluster.snapshot(0)
    ingest_array(cluster, "b", noise(15))
    cluster.kill_all()
    cluster.wipe(1, 2, 3)
    cluster.roll_back(0, snapshot)
    with cluster.popen("node", "--dir", cluster.node_dir(0), stderr=subprocess.DEVNULL) as alone:
        try:
            for command in (["catalog", "reset", "--dir", cluster.node_dir(0)], ["rebuild", "--force"]):
                wait_until(lambda command=command: cluster(*command, status=None).returncode == 0, 60)
        finally:
            alone.kill()
    cluster.kill_all()
    cluster.up()
    assert cluster.json("ingest", "phantom:1", "--name", "b", "--dims", "9,9,9")["version"] > 10**12


@pytest.mark.parametrize("records", ["kept", "lost"])
def test_a_rolled_back_catalog_shows_no_old_version_while_the_new_markers_are_away(
    start_cluster, tmp_path, records
):
    cluster = start_cluster(nodes=7)
    for name in map("scan-{}".format, itertools.count()):  # Until the last four nodes keep its commit record.
        cluster("ingest", "phantom:1", "--name", name, "--dims", "9,9,9")
        kept = b"".join(note.read_bytes() for note in cluster.dir.glob("node-[012]/disk-*/notes/*"))
        if f'"{name}"'.encode() not in kept:
            break
    voters = list(filter(cluster.etcd_pid, range(7)))
    cluster.kill_all()
    for node in voters:
        shutil.copytree(cluster.node_dir(node) / "catalog", tmp_path / str(node))
    cluster.up()
    cluster("ingest", "phantom:2", "--name", name, "--dims", "9,9,9", "--replace")

    restart_with_catalog(cluster, tmp_path)
    if records == "lost":  # Then no holder can give the change away.
        for folder in cluster.dir.glob("node-[012]/disk-*/records"):
            shutil.rmtree(folder)
        for note in cluster.dir.glob("node-[012]/disk-*/notes/*"):  # One may have stood in for a slow node.
            if f'"{name}"'.encode() in note.read_bytes():
                note.unlink()
    first = [cluster.popen("node", "--dir", cluster.node_dir(node)) for node in range(3)]

    def refuses_or_knows_the_change():
        answer = cluster("info", name, "--json", status=None)
        assert answer.returncode == 3 or json.loads(answer.stdout)["version"] == 2
        logs = "".join((cluster.node_dir(node) / "node.log").read_text() for node in range(3))
        return answer.returncode == 0 or "3, 4, 5, 6 are silent" in logs + answer.stdout + answer.stderr

    if records == "lost":
        wait_until(lambda: json.loads(cluster("status", "--json", status=None).stdout).get("repair"))
        assert "nodes 3, 4, 5, 6 are silent" in cluster("info", name, status=3).stderr
    else:
        wait_until(refuses_or_knows_the_change)
        refuses_or_knows_the_change()  # Nor does it show the old version afterwards.
    cluster.up()
    wait_until(lambda: '"version":2' in cluster("info", name, "--json", status=None).stdout)
    cluster.down()
    assert [node.wait() for node in first] == [0, 0, 0]


def test_dead_versions_are_freed_after_the_catalog_is_lost(start_cluster):
    cluster = start_cluster()
    ingest_array(cluster, "a", noise(15))
    one_version = total_bytes(cluster)
    ingest_array(cluster, "a", noise(16), "--replace")
    restart_with_catalog(cluster)
    cluster.up()
    cluster("settings", "--grace-s", 1, "--keep-deleted-s", 0)
    wait_until(lambda: total_bytes(cluster) < 1.1 * one_version, what="the freeing of the replaced version")
    assert exported(cluster, "a") == noise(16).tobytes()


def test_the_log_tells_who_opened_ingested_and_deleted_what(start_cluster):
    cluster, name = start_cluster(), 'a "b" audit:'
    cluster("ingest", "phantom:1", "--name", name, "--dims", "40,40,40")
    cluster("info", name)
    cluster("rm", name)

    def logged(action):
        logs = "".join(log.read_text() for log in cluster.dir.glob("*/node.log"))
        return f'" {action} "a \\"b\\" audit:" version 1' in logs

    wait_until(lambda: all(map(logged, ("ingested", "opened", "deleted"))))
